# A late HEP copy of a retransmission started another call

Found by the signaling tester, a model.

**Symptom.** A proxy retransmits an INVITE for 32 s and then fails over. Its HEP copies are 10 s late. `fetch` answered
`multiple_matches`.

**Cause.** The retransmission window was compared with the time of capture.

**Fix.** It is compared with the time of the message.

**Test.** The split case `late-hep-retransmission-restarts-leg`.

**Cost.** None.
