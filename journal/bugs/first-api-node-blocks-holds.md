# Held calls expired while the first API node could not reach the stores

**Found by** a tester (a model): 6 of 6, during a partial partition of that node.

**Cause.** The other nodes deferred to any earlier one that answered a probe.

**Fix.** A node whose work keeps failing says so in the catalog, and the next node then works too. Only one does, because a common cause would make every node repeat its copies.

**Test.** `NextNodeKeepsTheCallsThatTheFirstCannotCopy`.

**Cost.** One catalog read a second on each other index node. Two workers can copy one call twice.
