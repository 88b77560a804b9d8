# double-answer-false-one-way

Found by the connectors tester, a model. Two forks answered, baresip ignored the second answer and hung up after 10 s,
and the call got `one_way_audio` for the next 22 s. The real fault had no finding: rtpengine sent the caller's audio
only to the second fork.

**Cause.** The second dialog lasts until its ACK timeout, and the talk time lasted as long as any dialog. No record
said which answer the caller had accepted.

**Fix.** A leg's record has `conversation_end` and `unacknowledged_forks`. Audio that goes only to such a fork is
`media_to_wrong_address`. The call still ends with the last dialog, whose packets are in its dump.

**Test.** `ForkWithoutAckDoesNotExtendTheConversation`, `ForkWithoutAckThatOutlastsTheCallIsNoTalkTime` and
`ReportsAudioThatOnlyAForkWithoutAckGets` in `tests/unit`.

**Cost.** 8 bytes of memory per leg and per attempt. The wrong fork is recognized only if it has one host for SIP and
media.
