# An expired call returned as an empty, unsealed call

**Found by** a simulation sweep, seed 6013807, as `no_longer_sealed`. 29 of 44 seeds of its plan showed it.

**Cause.** The call had no BYE, so its proxy kept it for longer than the retention of 50 minutes. When a relay's address then moved, the proxy published
expectations for the new owner. They were the only records of the row, and counted as a new call.

**Fix.** Expectations of media nodes alone are no call, as gaps and events alone already were not. Receipts and expectations of SIP hops have a time in the call, so they expire with it.

**Test.** `ClientTest.NewAddressOwnerOfAnExpiredCallIsNoCall`, and the plan `address_of_expired_call_moves`.

**Cost.** None measured.
