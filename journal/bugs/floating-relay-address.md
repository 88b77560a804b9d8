# floating-relay-address

- Found by testers, all models, on release 0.3.0 (P5).
- Trigger: A relay's floating address moves to another node in mid-call.
- Effect: Later media is lost with no gap, and the call can be sealed before its BYE. One call kept 1,962 of 16,016 packets.
- Cause: An address had one owner, and each binding was sent once.
- Fix: Bindings go to every owner, also a later one, and a node claims the addresses whose media it carries. See
  ../address-ownership.md.
- Test: The recording `relay-floating-ip`, and `tests/integration/test_live_accounting.py`
- Cost: One broadcast for each claimed address, and ended bindings are retained for 30 s.
