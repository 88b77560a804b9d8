# page-misleading-text

Found by a model that tested the page in a browser. A call in progress had "Final status 503", or "Ended by bye" after a transfer. The health page
said "0 unreadable" while store nodes were down. U+202E reversed a number, and the Call-ID `.` gave a script
error.

**Cause.** The status was that of a failed root leg. Segment counts come only from the nodes that answer.
Format characters were displayed, and browsers remove `.` from a path.

**Fix.** A call in progress has no failure status. The page and `status` call the redundancy unknown while a
store node is down. Format characters are escaped, and `.` is sent after a space.

**Test.** `CallInProgressHasNoFailureAsItsFinalStatus` in `tests/unit/api`,
`ByeOfAReplacedDialogIsNoEndReason` in `tests/unit/manifest`, and
`test_redundancy_is_unknown_while_a_store_node_is_down`, `test_direction_override_does_not_reverse_a_number`
and `test_untidy_input_gives_no_script_error` in `tests/integration/test_page.py`.

**Cost.** None.
