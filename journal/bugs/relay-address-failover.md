# Media was lost after a relay's floating address moved

**Found by** a stress tester, a model. A call was sealed with 1,005 of 7,005 packets and no gap.

**Cause.** A binding went only to the address's owner at the time of the SDP.

**Fix.** Claims, delivery to later owners and the `address_moved` gap; see [address ownership](../address-ownership.md).

**Test.** `MoveTest.CapturesMediaOnNewOwner` and `AddressOwnership.UnreachableNewOwnerReportsUnboundMediaInItsCoverage`. A
tester later reported a silent loss for a move during a partition of the proxy, without a reproducer. Five live variants of
six calls each did not show it: partitions of 28 to 198 s, a destroyed relay, and a move back.

**Cost.** If the proxy stays cut off for about a minute after the move, the new owner's packets of that time are a gap,
although it captured them.
