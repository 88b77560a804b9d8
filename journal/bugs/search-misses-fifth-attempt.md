# Search missed the Request-URI of a fifth attempt

- **Found by** the connectors tester, a model.
- **Symptom.** A proxy tried 7 numbers in one call, and `search --to` found it by only the first 4.
- **Cause.** A leg kept 4 other numbers.
- **Fix.** It keeps as many as it has attempts, 128.
- **Test.** `DialogTest.RequestUriOfEachAttemptIsAnOtherNumber`.
- **Cost.** More search keys for such calls.
