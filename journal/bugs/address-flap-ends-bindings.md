# Media was lost after its address was absent for 20 s

**Found by** the sniffer tester, a model. 8,450 of 11,425 packets were missing with no gap.

**Cause.** A leg's timer ended the binding of an address without an owner, and the address's return restored nothing.

**Fix.** A node keeps a binding whether or not its address has an owner, and delivers it to each owner that it learns of; see
[address ownership](../address-ownership.md).

**Test.** `AddressOwnership.MediaIsCapturedAfterItsAddressWasAbsent`.

**Cost.** The call is complete but has an `unknown_address` gap, because a machine without a sniffer could have had the
address.
