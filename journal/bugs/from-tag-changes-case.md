# from-tag-changes-case

- Found by the capture tester, a model, on release 0.3.0.
- Trigger: The callee's responses have the From tag in upper case. Tags are tokens, which RFC 3261 compares without case.
- Effect: 2 dumps, expected 1.
- Cause: `make_leg_id` in src/base/leg_id.h hashes the tag's bytes, so the responses open a second leg.
- Fix: `normalize_dialog_tags` restores the caller's spelling, and callee tags are hashed in lower case. Leg ids are unchanged.
- Test: `tests/data/split-cases/from-tag-changes-case`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
