# red-dtmf-counts-as-audio

- Trigger: A party sends no audio, and sends DTMF events with RFC 2198 redundancy.
- Effect: The events counted as audio, so the call had no `one_way_audio`.
- Cause: The SDP's name for the payload type is `red`, which can carry either.
- Fix: Such packets are events if most repeat their predecessor's timestamp. The `a=fmtp` line would also tell, but it can be absent or list both, and a wrong guess
  gives a false finding.
- Test: `test_redundant_payload_is_audio_only_if_it_carries_no_events`.
