# HEP reports and TURN data on a node that was cut off had no gap

Found by the signaling fixer, a model.

**Symptom.** A node sees none of a call's SIP. The call lacked that node's HEP reports and TURN data, with no gap, if the node was cut off until 40 s after the
call, or if the node with the SIP read a backlog of over 30 s.

**Cause.** The queries arrived when the node with the SIP had removed the leg, or had not yet read it.

**Fix.** A query or TURN report that is ahead of a node's time waits for it. `RemovedLegs` keeps Call-IDs for the hour for which peer updates are queued, and a late
query gives their legs a gap.

After that time no node can name the call, and TURN would need all media addresses of removed legs. So a node with such packets reports the loss
`unanswered_query`, which is a [possible gap](../possible-gaps.md) of all calls of that time. Only nodes with the call reply to a query, so silence alone proves nothing.
The first version reported it only on a node that reached no sniffer, which left partial partitions silent. The engine now always reports it, and the capture loop removes it
if no delivery is failing. A replayed log keeps it. Such a node also counts as having had SIP, so its outage is listed before it returns.

**Test.** `HepCollectorTest`, `UnansweredQueryTest`, `HepReportWhoseQueriesArriveAfterItsCallWasRemovedIsInAGap` and the two tests with `InABacklog`.

**Cost.** A node that has reports of calls outside the cluster is listed while any of its peers is down. `RemovedLegs` has 4,096 entries on each node, or up to 200,000, about 20 MB, once it has had a query.
