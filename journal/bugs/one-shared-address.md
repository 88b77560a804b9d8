# one-shared-address

- Found by testers, all models, on release 0.3.0 (P4).
- Trigger: Two calls share one address: a constant SDP, an equal private address, one source port, or one address at two sites.
- Effect: A stream is in the wrong dump, or the calls are merged.
- Cause: A match of one address was sufficient for attribution and for the `media_address` link.
- Fix: One address attributes only a call's only stream, after the unknown call is eliminated. The link also needs the `o=` line
  or equal numbers, and an address can have an owner per site.
- Test: `tests/data/split-cases/same-host-constant-sdp`, `private-address-collision` and `shared-source-port-unseen-call`, and the
  recording `duplicate-address-two-sites`
- Cost: Not measured by itself.
