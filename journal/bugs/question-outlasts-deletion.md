# A deleted call's directory question stayed for 4 hours

**Found by** reading, and shown by a known-issue test.

**Cause.** Questions are stored in batches by sender and slice, which `delete` did not read.

**Fix.** `erase_questions` reads the slices in which the call's legs started, and rewrites the batches without their questions. A key per leg was rejected, because it would replace one write per slice with one per question.
A question stays while a sniffer has not published its time: only its answer links, and so deletes, a parent on that sniffer.

**Test.** `DeletedQuestionTest`.

**Cost.** Two or three catalog scans per leg, for a call of the last 8 hours in a cluster with 10 or more sniffers.
