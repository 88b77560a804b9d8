# A re-INVITE whose CSeq did not increase lost the call's media

Found by the signaling tester, a model.

**Symptom.** A party restarts its CSeq, as after a failover without state, and moves the media. Its peer accepts that. 595 of 901
packets were missing with no gap.

**Cause.** Such a request was taken for a retransmission.

**Fix.** The Via branch decides. A new transaction with a used number restarts the party's CSeq, and messages of its earlier
transactions are ignored.

**Test.** `test_reinvite_with_a_used_cseq_moves_the_media` in test_split_dialogs.py.

**Cost.** 32 bytes for each party of each hop.
