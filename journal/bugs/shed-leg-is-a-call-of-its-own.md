# A leg of a shed call was listed as another call, sometimes without a Call-ID

**Found by** the history tester, a model. 25 calls gave 37 search entries without a fault. With a paused proxy they gave 48, of which 16 had no
Call-ID and no numbers.

**Cause.** No link was published once a leg was shed, but each linked leg publishes its refusal. A node that knows a leg only from a peer does
not have its Call-ID.

**Fix.** The link between two shed legs is published. It joins them, and has both Call-IDs.

**Test.** `RefusalTest.LinksALegThatJoinsAShedCall`. The tester's case now gives 25 entries.

**Cost.** Two more index records for each such leg during an overload.
