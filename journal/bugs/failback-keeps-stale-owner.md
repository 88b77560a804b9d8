# New calls lost their media after a floating address returned

**Found by** the sniffer tester, a model. Five calls were sealed with only their SIP and no gap.

**Cause.** An interface without addresses keeps its previous ones, so both relays stayed registered, and only the later
registration got the bindings.

**Fix.** Every owner gets them; see [address ownership](../address-ownership.md).

**Test.** `AddressOwnership.MediaIsCapturedWhateverTheRegistrationsState`, for a standby that registered later.

**Cost.** One delivery per owner, and the warning `duplicate_address`.
