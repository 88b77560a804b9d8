# ladder-ignores-addresses

Found by a model that tested the page in a browser. The same INVITE bytes to two gateways gave one arrow, with
the other's address. So did a load balancer that forwards a message unchanged.

**Cause.** Messages were identified without addresses, so that both sides of a NAT would match.

**Fix.** Observations with different addresses match only if they can be the two ends of one transmission
(`TransmissionMatcher`).

**Test.** `ListsEqualBytesToTwoGatewaysSeparately` and `ListsAMessageAgainAfterALoadBalancerButNotAfterANat`
in `tests/unit/dump`.

**Cost.** None.
