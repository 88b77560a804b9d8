# MRCP and MSRP on a node that was cut off were missing with no gap

Found by the signaling fixer, a model.

**Symptom.** A node that sees none of a call's SIP discarded its channel messages if no query was answered for 32 s. This was
found by reading.

**Cause.** Neither that node nor the index knew that the call had a channel there.

**Fix.** The node with the SDP announces the channel, with an expectation and a receipt as for a binding. A lookup that fails then
gives the announced leg a gap. HEP reports and TURN data have no such address in SDP, and remain open.

**Test.** `MrcpMessageWhoseQueriesAreLostIsInAGap`.

**Cost.** One item and two records for each such call.
