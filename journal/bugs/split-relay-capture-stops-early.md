# split-relay-capture-stops-early

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A relay's capture stops 3 s into a call of 20 s, or has no packet. Its media peers are outside the topology.
- Effect: 3,460 packets are missing with no gap.
- Cause: Only media streams and the starts of INVITE attempts counted as traffic that another node exchanged with the relay.
- Fix: Every SIP message of a call and every relay command counts. A node without packets gets a warning and a gap.
- Test: `tests/integration/test_split_coverage.py`
- Cost: With several nodes, `split` decodes each packet's headers once more.
