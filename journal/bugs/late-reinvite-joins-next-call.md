# A late re-INVITE through a relay joins the next call

- **Found by** the engine's developer, a model, as a variant of [call-after-late-request](call-after-late-request.md).
- **Symptom.** A re-INVITE follows its call's BYE by 70 s, and a new call with the same Call-ID and From tag starts 5 s later. `callcap split` puts the 6 to 14
  packets of that transaction in the new call's dump. A live cluster is exact if the caller sends the re-INVITE. The callee's was not tried there.
- **Cause.** The relay takes a first offer with both tags for the callee's, so it and the proxy name the leg by different tags. The link between those two legs
  outlasts the start of the new call.
- **State.** Open. Restarting the linked leg on the proxy, and the relay's leg at the next offer, gave the new call's media to the late transaction, and was dropped.
- **Test.** Five cases of `test_split_late_requests.py` expect the failure.
