# Excluded audio is stored after a transfer by a silent node, or behind an unread TLS hop

**Found by** a tester (a model) for the TLS hop. The transfer was a known issue.

**Symptom.** A relay stored audio while the gateway that had transferred the call to an excluded peer was cut off. A gateway stored all audio of a call from an excluded peer whose TLS hop had no HEP copy.

**Cause.** Only responses during the setup were confirmed. The proxy confirmed its outgoing INVITE as the start of the call, although its `Via` showed an unread hop.

**Fix.** After the answer, each B2BUA and gateway is a [member](../recording-evidence.md) whose watermark the other nodes need. A member with an unread hop says so.

**Tests.** `RecordingRuleTest.Transfer*` and `InviteFromAnUnreadTlsHopLeavesNoPayload`.

**Cost.** While a rule excludes something, TLS without HEP costs the audio of its calls, and a loss of signaling on a B2BUA or gateway costs the remaining audio of its calls in progress.
