# duplicates-lower-loss

Found by the page tester, a model. If every packet arrives twice, 20% loss is reported as 11.1%.

**Cause.** The loss ratio counts duplicates as received packets.

**Fix.** Open, and not attempted.

**Test.** `test_duplicates_do_not_lower_the_loss` is an expected failure.
