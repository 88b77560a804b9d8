# announced-media-not-followed

- Found by testers, all models, on release 0.3.0 (P6).
- Trigger: Media without an answer SDP, on a trickled or fifth ICE candidate, in TURN, over TCP, to a multicast group, in IPsec,
  or on the second port of `m=video 49170/2`.
- Effect: It is missing with no gap. With two ports, the dump had 505 of 1,005 packets.
- Cause: Only UDP between the default addresses and four candidates of an offer and its answer was bound, and nothing reported the
  rest.
- Fix: Offers, up to 64 candidates, trickled ones, further ports and TCP are bound. TURN, multicast and encrypted tunnels give a
  gap. See ../undecoded-traffic.md and turn-foreign-media.md.
- Test: `tests/data/split-cases/trickle-ice-both-sides`, `ice-sixth-candidate-of-both`, `rtp-over-tcp`, `multicast-paging` and
  `rtpengine-gateway-media-without-sdp`; `test_split_tunnels.py` and `test_split_indirect_media.py`
- Cost: More bindings for calls with many candidates.
