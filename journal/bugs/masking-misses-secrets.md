# masking-misses-secrets

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code. It continues S2, in which 0.3.0 masked no key.
- Trigger: A token with scope `signaling` fetches a call whose digits or keys are in a body with LF line ends, a vendor's type,
  gzip or base64, a URI's `body` parameter, a piggybacked MGCP message, escaped JSON, `k=clear:` with punctuation, or a TCP
  segment or WebSocket frame that holds only a few bytes of them.
- Effect: The secret, or part of it, is readable.
- Cause: The masker knew three body types and four key markers, and searched the packets for the secret's text. It skipped matches
  of under 4 bytes, and kept everything that it did not recognize.
- Fix: Both defaults are reversed. `mask_media_keys` keeps only bodies of listed types. `KeyMasker` gets the bytes of each message
  from reassembly, locates them in the message, and masks any that it cannot locate.
- Test: `tests/unit/dump/key_masker_test.cpp`, which requires equal dumps for different secrets
- Cost: With scope `signaling` or `--no-payload`, harmless bodies of other types, such as `text/plain`, are masked too.
