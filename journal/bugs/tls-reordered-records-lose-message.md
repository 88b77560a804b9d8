# Reordered TLS records lost a message without a gap

Found by the interfaces tester, a model.

**Symptom.** With a CBC suite, a message in two records whose segments were swapped was in no dump and no gap, in 6 of 6 calls.

**Cause.** A record's position in the plain text was derived from its TCP position. The padding of a late record stayed as a hole, so the parts
were never joined. Each later message restarted their timeout, so a busy connection never reported them.

**Fix.** A late record removes the positions of its padding, and the later bytes move back. The timeout is that of the first buffered byte.
Holding all records behind a hole would be simpler, but would delay and misdate every message after a lost segment.

**Test.** `JoinsThePaddedRecordsOfMessagesInAnyOrder`, `LateKeyJoinsReorderedRecords` and `LaterMessagesDoNotDelayTheFailureOfAnIncompleteOne`.

**Cost.** One map entry for each padded record behind a hole.
