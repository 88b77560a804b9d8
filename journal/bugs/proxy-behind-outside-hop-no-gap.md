# A proxy's outage gave no gap if a host without a sniffer followed it

Found by the history tester, a model.

**Symptom.** Calls passed a proxy, a load balancer without a sniffer, and a gateway. The proxy's sniffer was down. The dumps lacked all its SIP, with no gap.

**Cause.** A leg expected packets only on the owners of its adjacent hops' addresses.

**Fix.** `expect_indirect_hops` also expects the owners of the addresses in the Via, Record-Route and Contact headers of a setup message from outside the cluster.

**Test.** `IndirectHopTest`.

**Cost.** One more pass over the headers of those messages. A phone whose private address equals a node's gives its calls that node's outages as gaps.

**Host names.** A node that the headers name only by a host name, without a Via `received` parameter, is not expected. The captures are equal whether that
name is the failed node's or an outside host's, so its outage is a [possible gap](../possible-gaps.md).
