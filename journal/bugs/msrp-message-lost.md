# msrp-message-lost

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code.
- Trigger: An MSRP response goes to a relay, a message precedes the SDP with its path, or a URI's host has another case than in
  the SDP.
- Effect: The message is missing with no gap.
- Cause: Only an exact match of the last To-Path URI with an SDP that had already been seen identified the call. A response names
  only the previous hop there (RFC 4975).
- Fix: A response also matches by its From-Path, case is ignored, and an unknown channel is looked up again after 1 s.
- Test: `tests/integration/test_split_indirect_media.py`
- Cost: None measured.
