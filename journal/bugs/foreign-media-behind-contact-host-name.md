# A silent gateway with a host name in its Contact can give foreign media (open)

Found by a model while it fixed `foreign-media-behind-two-proxies.md`.

**Symptom.** That bug remains if the gateway's Contact has no IP address of its node.

**Cause.** The outer proxy cannot name the gateway, so the media node does not wait for its watermark.

**Attempt.** The fix looks up the Contact's address. A sniffer does not resolve host names.

**Test.** `MultiHopSetupKnownIssueTest`, an expected failure.
