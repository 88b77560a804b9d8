# Search by a peer's own attempts

**Problem.** In a lab with two carriers, the first refused 20 of 20 calls. `search --peer FIRST --status 200` listed 17 of them, and `--worst` listed it
for the second carrier's audio. `--status 4xx` listed every call that a proxy had challenged. A call's search terms are one flat set, so nothing tied a
status to an address.

| Option | For | Against |
|---|---|---|
| A term for each pair of address and status, and of address and quality | The replicas filter exactly | About 14 bytes per address and status. Sealed calls lack the terms, so they need the second option anyway |
| The replicas select by the flat terms, and the API node checks each candidate's manifest | No new stored bytes, and old calls get the right answer | A candidate costs a manifest read. A query without matches, such as the one above, reads all of the peer's calls in its time range, a page at a time |

The second was chosen. The API node already read each result's manifest, to discard deleted and revised calls. Neither option was timed.
Challenges alone get a new term, `c407` in place of `s407`, which has the same size. Otherwise `4xx` would read every call of a network with digest authentication.

**Whose finding?** Matching the hop's address against the peer was rejected, because carriers often have other addresses for media. Time decides
instead (`index/peer_attempts`): an answered attempt has everything until its BYE, and one that was replaced has only what ended with it. So a carrier
is still listed for its own bad early media. Parallel forks share the findings of their ringing time.

**Worst first.** The keys have four quality classes, and each was listed newest first. Sorting a page would still have put a worse call on the next one.
The search now steps through the 30 values from 1.0 to 3.9, with the class's keys and an exact filter. That needs no new keys, and costs 30 requests in
place of 4 if few calls are bad. A class's keys are read up to ten times, but only if the worse classes did not fill the page.

**Lists and readings.** A condition has `alternative_terms`. They serve `486,5xx`, and numbers with two readings: `03012345678x204` is a number with an
extension, or a SIP user. An index node of 0.4.0 ignores them, so such a search can lack results until all index nodes are upgraded.

**Test.** `tests/unit/index/peer_search_test.cpp` and `number_matching_test.cpp`.
