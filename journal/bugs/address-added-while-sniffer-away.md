# Media was lost on an address that a relay got while its sniffer was away

**Found by** the capture tester, a model. 14,900 of 14,925 packets were missing with no gap.

**Cause.** Only a running, connected process announced an address, and a change of the topology updated no leg.

**Fix.** Bindings are delivered, with their original start, to each owner that becomes known; see [address
ownership](../address-ownership.md).

**Test.** `AddressOwnership.CapturesCallThatEndsBeforeItsAddressIsRegistered`, and
`AddressOwnership.MediaIsCapturedWhateverTheRegistrationsState`.

**Cost.** A node keeps each binding for 30 s after its end.
