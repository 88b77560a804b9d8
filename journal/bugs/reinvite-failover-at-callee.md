# A re-INVITE that was retried with the same CSeq lost its media

Found by the signaling tester, a model.

**Symptom.** A gateway rejects a re-INVITE with 503. It arrives again through a second proxy with the same CSeq, and moves the
media. 495 of 901 packets were missing with no gap.

**Cause.** The CSeq alone identified a transaction, so the second offer and answer counted as retransmissions.

**Fix.** A rejected transaction keeps its latest offer, and a later answer with its CSeq applies it.

**Test.** The split case `reinvite-failover-at-callee`.

**Cost.** One description per party after a rejection.
