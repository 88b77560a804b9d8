# An announcement before the answer split a call

- **Found by** the connectors tester, a model.
- **Symptom.** A server that keeps the Call-ID and From tag called a media server, ended that dialog, and then called the callee. There were two dumps, and the caller's audio
  was in neither, without a gap. A fork that answered after another's BYE lost its audio too.
- **Cause.** The media server's BYE ended the leg and removed every offer, although the caller's INVITE was pending.
- **Fix.** A BYE of a server's own dialog leaves the INVITE that it received pending, and its next INVITE extends the call. The fork is fixed with
  [answer-after-attempt-timeout](answer-after-attempt-timeout.md).
- **Test.** `test_split_transparent_b2bua.py`.
- **Cost.** One more LegRecord for each attempt after an answer.
