# A new call was `not_found` for up to 2 s

**Found by** a model that reviewed the manual. A lookup directly after the INVITE answered `not_found`, although a running sniffer knew the call.

**Cause.** A lookup read only the index. A record waits 0.5 s for further changes of its leg, then for its batch to be logged, and then for the publisher's next round.

**Fix.** After a miss, the API node asks all sniffers whether they have an unindexed record of the Call-ID. Each answers once it has read its rings up
to the time of the request. If one has a record, the lookup is repeated for up to 3 s. Waiting 2 s after every miss would need no new request,
but would slow every mistyped Call-ID.

**Test.** `NewCallTest`, which also checks that the index alone lacks the call at that moment.

**Cost.** A new RPC method. Each `not_found` sends one request to every sniffer and takes about 0.2 s longer, or 1 s while a failed sniffer is not yet suspected.
A search still finds a call only once it is indexed.
