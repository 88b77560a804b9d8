# Decommissioning a relay silently dropped media of its calls

**Found by** the operator tester, a model. 32,365 of 147,567 observations were lost with no gap.

**Cause.** Decommissioning ends the node's registrations, so later SDP addresses on it counted as outside the cluster.

**Fix.** A call on an address that was released and has no successor gets an `unknown_address` gap; see [address
ownership](../address-ownership.md).

**Test.** `AddressOwnership.ReportsGapOnAllNodesIfNoSnifferTakesOver`.

**Cost.** The other nodes refuse a decommissioned one, so its later packets are a gap. Drain a relay first.
