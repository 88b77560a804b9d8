# The page omitted what a user needs to continue

**Found by** the models that reviewed release 0.3.0. SRTP and G.729 calls had no Play button and no reason. "Several calls match"
had no id, the gap table had no end time, and Back lost older results.

**Cause.** The page did not show these fields, and did not keep the pages that it had loaded.

**Fix.** It shows them, and keeps the results in the history entry.

**Test.** `test_unplayable_audio_has_a_reason`, `test_several_matches_have_ids_and_a_download_leaves_the_player`,
`test_gap_table_has_the_end_time` and `test_back_keeps_older_results` in `tests/integration/test_page.py`.
