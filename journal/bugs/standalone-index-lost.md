# A standalone node reported a false outage, and no loss of its index

**Found by** the operator tester, a model, in single runs. Every `not_found` listed an outage before the node's first start, and a
lost `index` directory raised no warning.

**Cause.** A standalone node has no registration time, so 0 counted as its first start. And a replica asked only other nodes
whether it had run before.

**Fix.** Its outages start with its first coverage. It asks itself too, because its write marks are outside the `index` directory.
It repeats that query until it is answered: the first version asked once, and could do so before the marks were read.

**Test.** `LostStateTest.StandaloneNodeReportsALostIndexButNoOutageBeforeItsFirstStart`.

**Cost.** After a deliberate removal of that directory, unknown Call-IDs are `unavailable` for one retention period.
