# A record in another node's name stopped a sniffer for good

**Symptom.** A node with only the `sniffer` role published nothing after a call with a BFCP section, a TURN candidate, an address move, a partition or a refusal by another node.

**Cause.** Nine statements write a gap, event or shed record about another node. The index refused the whole request, and the publisher repeated it. Every test gave its sniffers more roles.

**Fix.** The index accepts those three facts about any node. That adds little to what a stolen key can do, which could already put them in any call under its own name. Packets, leg states,
receipts and coverage stay restricted. If a replica still refuses a batch, the sniffer replaces each record that is not plainly its own with a gap, and continues.
A store node only retries, because it can be refused only by a replica that has not yet learned of its role, and replacing a mirrored fragment would lose packets.

A separate author field was rejected: it would add bytes to every record, and allow the same writes.

**Tests.** `AccessPolicyTest.SnifferNamesAnotherNodeOnlyInGapsEventsAndShedRecords` and `RefusedRecordBecomesAGapAndBlocksNoOtherRecord`.
