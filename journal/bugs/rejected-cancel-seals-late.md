# A call whose CANCEL got status 481 was sealed 5 minutes late

- **Found by** a tester of the fixes, a model. The fix of [answer-after-attempt-timeout](answer-after-attempt-timeout.md) caused it.
- **Cause.** A rejected CANCEL removed the attempt's timeout, although a callee that has lost the transaction never responds.
- **Fix.** The timeout stays. The retained offer already serves a late answer.
- **Test.** `test_rejected_cancel_without_a_final_response_ends_the_call`.
- **Cost.** None.
