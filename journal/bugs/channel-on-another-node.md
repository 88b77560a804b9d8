# channel-on-another-node

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code.
- Trigger: MRCP or MSRP reaches a node that sees none of the call's SIP.
- Effect: The messages are missing with no gap.
- Cause: `ChannelHandler` knew only the channels in the node's own SIP, and discarded other messages.
- Fix: `CallLookup` holds the packets and asks all other nodes for the channel. Results are not cached, because a cached
  one could give a later call's message to an earlier call.
- Test: `tests/integration/test_split_indirect_media.py`
- Cost: New fields in `SignalingItem`, which 0.3.0 ignores. Each such channel costs one query of about 30 bytes to every node per
  0.5 s of activity. If the query itself is dropped, the loss has no gap.
