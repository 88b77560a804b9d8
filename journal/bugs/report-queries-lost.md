# HEP reports and TURN data on a node that was cut off had no gap

Found by the signaling fixer, a model. Open for TURN, and for queries that are dropped.

**Symptom.** A node sees none of a call's SIP. The call lacked that node's HEP reports and TURN data, with no gap, if the node was cut off until 40 s after the
call, or if the node with the SIP read a backlog of over 30 s.

**Cause.** The queries arrived when the node with the SIP had removed the leg, or had not yet read it.

**Fix.** A query or TURN report that is ahead of a node's time waits for it. `RemovedLegs` keeps Call-IDs for the hour for which peer updates are queued, and a late
query gives their legs a gap.

**What remains.** After that hour no node can name the call. A loss in the node's coverage would not help, because a manifest reads only that of the call's nodes.
TURN would need all media addresses of removed legs, which was not built.

**Test.** `HepReportWhoseQueriesArriveAfterItsCallWasRemovedIsInAGap` and the two tests with `InABacklog`. `HepReportWhoseQueriesAreLostHasNoGap` and
`TurnDataThatIsReportedAfterItsCallWasRemovedHasNoGap` are expected failures.

**Cost.** 4,096 entries on each node, or up to 200,000, about 20 MB, once it has had a query.
