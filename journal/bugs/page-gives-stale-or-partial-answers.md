# The page showed another call, another day or an incomplete export

**Found by** a model that tested release 0.4.0 in a browser.

| Symptom | Fix |
|---|---|
| A copied link led to the next call with its Call-ID, and a deleted call's id blamed outages | The address gets the call's id. The API reads the tombstone of an id, and says that the call was deleted |
| A provisional page said "No signaling was captured" for good | It follows the call until the seal, and keeps the selected message and the carrier form |
| Search on a link from another zone gave another day | The form has the link's zone |
| An export without media said only "Fetched 24 of 24 calls" | `Callcap-Signaling-Only` and `Callcap-Omitted-Media`, which the page and `fetch` report |
| One failed request lost a whole export | Three attempts, and then an archive with a list of the missing calls |
| Errors off screen, a DTMF list over the page, a player 0 px wide, an earlier Play that won, UTC beside local times | Each in its component |

Adding a peer's media by its SDP, instead of naming the address, was rejected: the file promises only packets from or to the given prefix,
and a wrong guess of the party would send one carrier's addresses to another.

**Test.** `tests/integration/test_page_workflows.py`.

**Cost.** `Callcap-Omitted-Media` can name the address of another party on the peer's side, such as a transfer target. A provisional dump has no
media path, and so no such header.
