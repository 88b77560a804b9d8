# A deleted call returned without packets after an address move

**Found by** a developer, a model, in a simulation sweep with later lookups.

**Cause.** A relay that was cut off at the deletion later reported a new owner of the proxy's address for the call's session. That record has the time of the
last command, just after the tombstone's end, and so looked like another call.

**Fix.** Such a record alone is no call, as the new owner of a media address is none.

**Test.** `CallIdentityTest.NewOwnerOfARelaySessionsControlAddressIsNoCallAfterADeletion`.

**Cost.** The record, which has the Call-ID, stays in the index until it expires.
