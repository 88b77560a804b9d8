# invalid-argument-exit-code

Found by the clients tester, a model. Most invalid arguments gave exit code 1, a Call-ID that starts with `-h`
gave the help and exit code 0, and a `--node` that is not UTF-8 gave `unavailable`.

**Cause.** Only errors of the option parser were mapped to 2.

**Fix.** Arguments that the client or a search refuses give 2. So does a port above 65535, which was
truncated.

**Test.** `test_invalid_argument_gives_exit_code_2` in `tests/integration/test_clients.py`, and
`SearchKeepsAnEqualsSignAndRefusesAMalformedNodeName` in `tests/unit/api`.

**Cost.** None.
