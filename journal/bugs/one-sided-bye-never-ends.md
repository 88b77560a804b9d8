# A BYE that a topology-hiding proxy did not forward no longer ended the call

- **Found by** a tester of the fixes, a model. The fix of [transparent-b2bua-bye](transparent-b2bua-bye.md) caused it.
- **Symptom.** 6 of 6 calls stayed unsealed or ended as `media_timeout`. A redial with the same Call-ID and From tag was merged with them.
- **Cause.** Only its own BYE could end the other side of the dialog.
- **Fix.** That side ends at the first BYE unless the host sends a request or makes another attempt within 2 s. Another tester, a model, showed that a request that gets 481, or an unanswered fork, still kept it open; both now time out too.
- **Rejected.** A timeout of 32 s would keep the side's ports bound and merge a redial for that long.
- **Test.** `test_bye_that_is_not_forwarded_ends_the_call`.
- **Cost.** A B2BUA that waits longer gets the earlier behaviour.
