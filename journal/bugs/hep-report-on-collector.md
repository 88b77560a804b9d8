# hep-report-on-collector

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A host without a node sends RTCP reports by HEP to a collector node, and the call's SIP is captured on another node.
- Effect: The reports are missing with no gap.
- Cause: The collector looked for the correlation ID only among its own legs.
- Fix: It asks the other nodes, as in channel-on-another-node.md.
- Test: `tests/data/split-cases/hep-report-on-collector`
- Cost: As there.
