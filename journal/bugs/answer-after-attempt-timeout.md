# An answer after an attempt's timeout lost its audio

- **Found by** the connectors tester, a model.
- **Symptom.** A callee answered 36 s after a rejected CANCEL, another fork's early BYE, or a B2BUA's own answer. Its 299 RTP packets were in no dump and no gap.
- **Cause.** The attempt timed out after 32 s and its offer was removed, so the answer bound only one address.
- **Fix.** An attempt keeps its offer after a timeout or an early BYE. A rejected CANCEL and a B2BUA's answer start no timeout.
- **Test.** `test_split_transparent_b2bua.py`.
- **Cost.** A call that is shorter than 32 s keeps its offers in memory for 40 s after its end.
