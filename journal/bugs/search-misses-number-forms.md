# search-misses-number-forms

Found by the models that reviewed release 0.3.0. Search missed the numbers of the Request-URI and
P-Asserted-Identity, national forms, and a 503 that failover recovered. A search link meant another day in
another time zone.

**Cause.** Only the exact From and To numbers and the final status were indexed, and links kept their time
expressions.

**Fix.** All numbers and attempts are indexed, and numbers match by their subscriber digits
(`journal/number-search.md`). A link holds resolved times.

**Test.** `SearchFindsEveryFormOfEveryNumberAndAttempt` in `tests/unit/index`, and
`test_search_link_means_the_same_in_another_zone_and_tab` in `tests/integration/test_page.py`.

**Cost.** More keys per call. Calls that 0.3.0 sealed keep their old keys.
