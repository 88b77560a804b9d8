# direct-media-counts-as-loss

- Trigger: Asterisk with its default `direct_media=yes`, or converting DTMF events to INFO.
- Effect: Healthy calls got `no_audio`, `one_way_audio` and `packet_loss`.
- Cause: A leg recorded only whether its media was direct at the end, and Asterisk takes the media back just before its BYE. The sequence numbers of the packets in between,
  and those of removed events, counted as lost.
- Fix: A leg lists the times at which SDP replaced an address. An interruption between two such times is no loss, and a time in which no leg has a node's address and no
  audio is seen is no talk time. Listing only the direct times would not serve a single capture file, in which no node owns an address, or a callee on a node.
  A stream counts its event packets, and a copy without events may lack as many numbers.
- Test: `tests/data/split-cases/asterisk-direct-media-*`, `asterisk-dtmf-to-info-packet-loss` and `tests/integration/test_audio_quality.py`.
- Cost: 13 bytes per change of address. Real loss in a copy without events is understated by up to their count.
