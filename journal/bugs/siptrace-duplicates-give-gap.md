# siptrace's plain duplicates gave a false gap

Found before release 0.4.0 by a model, whose role was not recorded.

**Symptom.** A proxy sends a collector an unchanged duplicate of each message. Every call had an `unknown_address` gap.

**Cause.** The duplicate of a received request has the caller's address in its top Via and SDP, so the proxy seemed to announce it as its own.

**Fix.** An address that another host has announced in the leg is not the node's. Nor is one in a TLS Via of a plain packet.

**Test.** test_split_sip_duplicates.py.

**Cost.** None measured. The duplicates still appear as attempts to the collector.
