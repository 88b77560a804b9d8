# A call whose ICE path bypasses the relay is sealed while it continues

- **Found by** the connectors tester, a model, with baresip and rtpengine's `ICE=force-relay`.
- **Symptom.** Two outside phones selected their direct path. The call was sealed with `media_timeout` in mid-call, and got two `no_audio` findings.
- **Cause.** Every candidate's owner is a media node, so the silence of the unused relay counted as the call's.
- **Fix.** A leg's record states whether both parties use ICE and have a pair of addresses that no node owns. Unless its captured RTP lasts until 5 s
  after the last SDP, or other media until 40 s after it, only signaling ends such a call. Without captured audio it has no findings about audio.
- **Test.** The tests of direct paths in `tests/integration/test_split_ice.py`.
- **Cost.** Such a call that stops within those 5 s without a BYE is sealed after 4 hours, like other calls with direct media. One for which ICE finds no path at all has no finding.
