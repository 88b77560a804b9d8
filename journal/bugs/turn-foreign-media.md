# turn-foreign-media

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code.
- Trigger: Two calls use one TURN allocation, on different channels.
- Effect: The dump of the call whose SDP has the relayed address holds the other call's RTP.
- Cause: `add_turn_bindings` bound the 5-tuple between client and server to that call, whatever peer a packet was for.
- Fix: The binding, which 0.3.0 did not have, is removed. `TurnMonitor` gives the call a gap on each node that sees the data.
  Following TURN exactly needs the channel table of every allocation, and a capture that starts late lacks it.
- Test: `tests/integration/test_split_indirect_media.py`
- Cost: Media between a TURN client and its server is in a gap instead of the dump, unless the SDP names the client's socket. On
  `tests/data/recordings/turn-media-missing`, the dump has 1,243 of 1,867 packets.
