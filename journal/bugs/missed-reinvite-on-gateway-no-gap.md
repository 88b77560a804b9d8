# A gateway missed a re-INVITE, and the later media was in no gap

Found by the history tester, a model.

**Symptom.** A gateway's sniffer was down for 3 s while a re-INVITE changed both ports. Up to 478 of 590 observations were in no dump and no gap.

**Cause.** An endpoint's outage counted as hidden signaling only if the call had no other SIP node. A proxy without Record-Route, a gateway that rejected
an attempt, and a peer that was down too see no re-INVITE.

**Fix.** `find_unobserved_dialog_times` subtracts from the outage only the coverage of nodes that were on the route of that leg at that time.

**Test.** `GatewayOutageMayHideAReinviteThatBypassesTheProxy`, `NodeThatRejectedAnAttemptDoesNotObserveTheDialog` and
`ReinviteBetweenTwoGatewaysIsHiddenOnlyWhileBothAreDown` in `ManifestTest`.

**Cost.** A call without a BYE gets these gaps from its gateway's outage even if its proxy was on the route.
