# A sealed, complete call gained a `binding_not_delivered` gap

**Found by** a simulation sweep, seed 6003927, after the restart of a relay that never carried the call.

**Cause.** The call had no BYE, so its proxies kept its bindings. 74 s after its end, the relay had a stream without a binding between the caller's port
number and the gateway's reused port. That counted as the discovery that the relay owns the caller's address.

**Fix.** A stream is no evidence for a call whose media a node had reported as stopped for a media timeout before the stream began, unless
the call is on hold or has had signaling since.

**Test.** `AddressOwnership.CallWithoutAByeDiscoversNoAddressAfterItsMediaTimeout`, and the plan `call_without_bye_discovers_no_address`.

**Cost.** None measured.
