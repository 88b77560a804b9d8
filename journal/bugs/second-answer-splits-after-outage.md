# After an outage, the BYE of a call with two answers was another call

- **Found by** a tester of the fixes, a model, in 12 of 12 live calls. The fix of [missed-invite-after-call-without-bye](missed-invite-after-call-without-bye.md) caused it.
- **Cause.** A BYE with a used CSeq and a new branch counted as proof of a later call. Each fork's dialog has its own CSeq, so both BYEs had 2.
- **Fix.** That is no proof inside a known dialog of a call in progress with several To tags.
- **Test.** `DialogHistoryTest.ByeWithTheSequenceNumberOfAnotherForkIsNoOtherCall`.
- **Cost.** A device that repeats both tags after such a call without a BYE is recognized only by its setup.
