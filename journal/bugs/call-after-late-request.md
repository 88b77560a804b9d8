# A call that followed a late request joined the previous call

- **Found by** the third operator tester, a model.
- **Symptom.** A caller sent a request 70 s after its call's BYE, and then a new INVITE with the same Call-ID and From tag. 24 of 24 new calls were in the
  previous call's dump, or erased by its deletion.
- **Cause.** The sniffer had forgotten the first leg, so the request opened one without a start, and the INVITE joined that.
- **Fix.** An initial INVITE restarts a leg that began inside a dialog, unless the host that received that request sends it before the leg's end.
- **Test.** `test_split_late_requests.py`. The tester's live case now has 0 of 24 wrong, with and without a relay.
- **Cost.** 8 bytes per leg.
