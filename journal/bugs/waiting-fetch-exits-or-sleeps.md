# waiting-fetch-exits-or-sleeps

Found by a tester, a model, on 64 machines. `fetch --wait` exited with 3 in the middle of its download, or slept for 10 s although the seal was 2 s away.

**Cause.** The client took any status below 500 from a second API node as the result, even after the first had delivered bytes. The API answered `Retry-After: 10` whenever the records so far
did not show a clean end.

**Fix.** A refusal during a download is a failure of that node. A waiting client gets `Retry-After: 1` until every node should have published the end. A first attempt, which ignored only the
gaps of unpublished receipts, left 13 of 60 commands above 10 s.

**Test.** `test_hedged_download.py`, and `test_waiting_client_repeats_its_request_soon_after_an_end_that_is_not_yet_clean`.

**Cost.** Up to 15 more requests for a call whose end is not clean.
