# A node that moved into a cluster stored audio that its rules excluded

**Found by** a tester (a model) who followed the manual.

**Cause.** The rules were only in the standalone index. Until the restore, the node applied the cluster's rules alone to its capture log and to new calls.

**Fix.** A standalone node keeps a copy of its rules outside the index. In a cluster it applies each until the cluster has it, and raises an alert meanwhile. Restoring before the node starts was rejected, because nothing
would be captured for the length of the restore.

**Test.** `StandaloneRulesTest`.

**Cost.** A small file on a standalone node. The node must have run this release as a standalone node. A mirror that publishes its log before the restore knows only the cluster's rules.
