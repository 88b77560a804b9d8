# A node answered under another node's name

**Found by** a model that tested release 0.3.0. A new node on a dead one's address gave "4 of 4 ready". On a decommissioned index
node's address, it stopped all shard moves.

**Cause.** RPC accepted any certificate of the CA for any node.

**Fix.** A request names its destination, and the certificate must prove that name.

**Test.** `TlsNetworkTest.DeliversOnlyToTheNamedNodeAndNamesTheSender`.

**Cost.** A certificate must have the node's name.
