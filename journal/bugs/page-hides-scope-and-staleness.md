# page-hides-scope-and-staleness

Found by the models that reviewed release 0.3.0. With scope `signaling`, the page counted 5,211 packets and
saved 52. It said "healthy" beside a hung node, stopped refreshing after one failure, and showed script errors
for ordinary input.

**Cause.** The page assumed a full scope, a node that answers and tidy input.

**Fix.** It names the scope in a notice, the button and the file name. Requests time out and refreshes are
retried.

**Test.** `test_signaling_scope_is_explained_and_gets_no_key`,
`test_health_page_keeps_the_selection_and_reports_a_hung_node`,
`test_call_in_progress_recovers_from_a_failed_refresh` and `test_untidy_input_gives_no_script_error` in
`tests/integration/test_page.py`.

**Cost.** None.
