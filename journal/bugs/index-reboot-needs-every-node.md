# A rebooted index node needed an answer from every node

**Found by** the fleet tester, a model. With one of six index nodes dead and an idle gateway down, search and 129 of 190 fetches still failed 11 minutes after a second one rebooted.

**Cause.** Any node could be the witness of a write, so only all of them together could verify a disk. The dead node was not replaced until the rebooted one counted.

**Fix.** Each replica has [six witnesses](../fixed-witnesses.md), of which it needs four.

**Test.** `FixedWitnessTest.RebootedReplicaCountsAndItsDeadPeerIsReplacedWhileOtherNodesAreDown`.

**Cost.** Six small requests per index node every 5 s. A write that lacks its third replica takes a second round trip.
