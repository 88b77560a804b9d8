# A complete call gets an `unknown_address` gap in a partial partition

**Found by** a simulation sweep, seed 5005442. Open.

**Cause.** The call uses a relay outside the cluster, on port 23000. A relay of the cluster is cut off from another proxy, so it has a stream without a binding on its own port 23000,
to the same gateway. The first proxy takes that for a sign that the outside address is the relay's public one. The binding arrives 45 s later, but the gap is already published.

**Options considered**, none of which was built:

| Option | Why not |
|---|---|
| Report no unbound stream while a proxy is silent | The call's proxy forgets a binding 30 s after its end. A really unknown address would then lose media without a gap whenever any proxy is down |
| Require the stream to start with the call's SDP | Media can start much later, as after a hold. That loss would be silent too |
| Withdraw the gap once the stream has a call | Correct, but one gap stands for any number of streams, and the proxy may have removed the leg by then. It needs a gap per stream, and a record of the stream's verdict that the index can find |

**Test.** `AddressOwnership.DelayedBindingGivesNoGapToACallOnAnOutsideRelay` expects the failure. So does `test_partial_partition_gives_a_call_on_an_outside_relay_no_gap`,
whose plan passed while the simulation counted two faults as an outage of every node.
