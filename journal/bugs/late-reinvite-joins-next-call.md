# A late re-INVITE through a relay joined the next call

- **Found by** the engine's developer, a model, as a variant of [call-after-late-request](call-after-late-request.md).
- **Symptom.** A re-INVITE follows its call's BYE by 70 s, and a new call with the same Call-ID and From tag starts 5 s later. The transaction was in the new
  call's dump, or the new call's media in the old one's.
- **Cause.** The relay takes a first offer with both tags for the callee's, so it and the proxy name the leg by different tags. The link between those two legs
  outlasted the start of the new call.
- **Fix.** An offer without a callee tag drops that link, and an item that ends an older binding does not restore it. The index compares a leg that has the callee's
  tag with the calls that have the caller's.
- **Tests.** `test_split_late_requests.py` and `MissedSignalingTest.LateMessageStaysInItsCall`.
- **Cost.** None.
- **Still open.** If an outage also hides part of that transaction, a delayed item can restore the link. Ignoring items from before the offer was rejected without a trial,
  because late HEP copies give such items within one call. `KnownIssueLateReinviteAndAnOutageMixTwoCallsOnARelay` is the expected failure.

**Since [instances](../call-instances.md).** A leg that saw its own INVITE or offer ignores a root that is one of its dialogs under the callee's tag and was linked earlier. `OutageOfTheGatewayInALateReinvite` and `AcceptedLateReinviteMixesNoCallsOnARelay` replace the expected failure.
