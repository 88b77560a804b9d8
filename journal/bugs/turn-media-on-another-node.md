# turn-media-on-another-node

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code.
- Trigger: The TURN client is a node that sees none of the call's SIP, or a node misses one allocation while it sees another on
  the same server.
- Effect: The media on that node is missing with no gap.
- Cause: Only the node that saw both the allocation and the SDP related them. A server address that one call had bound no longer
  counted as undecoded traffic for the others.
- Fix: Every 2 s, a node matches the relayed addresses that carried data against its legs, and sends the unexplained ones to all
  other nodes. Without the allocation, it uses the server's host.
- A first version took any datagram with the layout of ChannelData for TURN. Under a flood of random UDP, 27 of 100 healthy calls
  got a gap. Without an allocation, it now needs STUN, or consecutive RTP on one channel.
- Test: `tests/integration/test_split_indirect_media.py`
- Cost: A new field in `SignalingItem`, which 0.3.0 ignores. While a node sees TURN data, it reads every leg once in 2 s.
