# output-write-error

Found by the clients tester, a model. With standard output on a full disk, commands exited with 0 or aborted.
`token create` lost its secret.

**Cause.** The result of the final flush was ignored, and nothing caught the exception of `fmt::print`.

**Fix.** Both give a message and exit code 1. Closed standard streams get `/dev/null`, so that no output file
takes their descriptors.

**Test.** `test_failed_write_to_standard_output_is_an_error` and
`test_closed_standard_error_does_not_affect_the_file` in `tests/integration/test_clients.py`.

**Cost.** None.
