# encapsulations-skipped

- Found by testers, all models, on release 0.3.0 (P8).
- Trigger: Geneve, TZSP, NFLOG, VN-Tag, HEP 2, EEP1 or PROXY 2 carries a call, or a pcap record is corrupt.
- Effect: The call or part of it is missing, mostly with no gap or warning.
- Cause: The decoder skipped every frame that it did not know, and a corrupt record's timestamp moved the loss beyond every call.
- Fix: These formats are decoded, an unknown header is searched for an IP packet, and anything else counts as undecoded traffic.
  Record headers are validated. See ../undecoded-traffic.md.
- Test: `tests/data/split-cases/geneve-overlay`, `tzsp-mirror`, `nflog-link-type`, `vn-tag-one-direction`, `hep2-file` and
  `proxy-protocol-v2`, and `test_split_input.py`
- Cost: Not measured by itself.
