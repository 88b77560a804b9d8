# tls-media-on-another-node

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code.
- Trigger: An SDP has a section over TLS whose address belongs to a node that sees none of the call's SIP.
- Effect: The connection is missing with no gap.
- Cause: `report_unsupported_transport` considered only the addresses of the node that read the SDP.
- Fix: That node opens the gap for each owner of the address.
- Test: `tests/integration/test_split_indirect_media.py`
- Cost: None.
