# page-ignores-revision

Found by a model that tested the page in a browser. After a new revision, Play on a "callee" row played the
caller.

**Cause.** The page requested a hop by a number from its old manifest.

**Fix.** It compares the id, the revision and the hop of each answer with its manifest, and asks for a reload
if they differ.

**Test.** `test_page_of_a_changed_call_plays_nothing` in `tests/integration/test_page.py`.

**Cost.** Three responses have new headers.
