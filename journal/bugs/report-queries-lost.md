# HEP reports and TURN data on a node that is cut off have no gap

Found by the signaling fixer, a model. Open.

**Symptom.** A node sees none of a call's SIP, and its peer updates are dropped. The call lacks that node's HEP reports and TURN data, with no gap.

**Cause.** The node cannot name the call, and the call's records do not name the node.

**Attempts.** [channel-queries-lost](channel-queries-lost.md) announces channels to the owner of their SDP address, but a collector has none. A loss in the
node's coverage would not help, because a manifest reads only that of the call's nodes. No other fix was tried.

**Test.** `HepReportWhoseQueriesAreLostHasNoGap`, an expected failure.
