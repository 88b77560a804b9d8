# The page undid a sign-out and the choices of an export

**Found by** a model that tested release 0.4.0 in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A tab that showed another site during a sign-out was signed in after Back, and signed new tabs in | The sign-out was a broadcast, and the token stayed in that tab's `sessionStorage` | A tab's token counts only with the sign-in id in `localStorage`, which a sign-out removes. A page from the back-forward cache is emptied and reloaded |
| Search results outlived a revoked token | The history entry held them | It holds their page count and time range, and Back requests them again. Any 401 signs out |
| "Show more calls" and Back cleared the export's two boxes | Each rendering made new ones | They are stored per tab |
| An empty peer gave all legs, under the label "without node names" | The page, `fetch --peer ""` and the API all read an empty peer as none | All three refuse it |

Storing the boxes in the history entry was rejected, because a refined search would still clear them. A sign-out counter was rejected too:
clearing the site's data resets it to a value that an old tab has.

**Test.** `tests/integration/test_page_workflows.py`.

**Cost.** Back repeats the requests of a search, and audits them. The script of a tab that is open during the upgrade sends an empty peer for an
archive, which is refused until a reload.
