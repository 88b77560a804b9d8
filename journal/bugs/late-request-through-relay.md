# A late relay command brought back a deleted call

- **Found by** the third operator tester, a model.
- **Symptom.** A BYE or re-INVITE 70 s after the end of a deleted call made the proxy send an ng command. 5 of 5 calls were listed again, with their numbers.
- **Cause.** The relay's record of the session counted as the start of a new call. Only a LegRecord [had the To tag](late-request-revives-deleted-call.md).
- **Fix.** The relay's record has the hash of its first command's To tag. With a tag of the deleted call, it starts no call.
- **Test.** `DeletionTest.LateRelayCommandIsAnotherCallOnlyWithAnotherToTag`. The tester's live case passes with either request.
- **Cost.** 6 bytes in the record of a session whose first command has both tags.
