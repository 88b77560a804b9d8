# turn-foreign-request

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code.
- Trigger: A client allocates a port for its next call from the same socket, just after a BYE.
- Effect: The Allocate transaction is in the previous call's dump.
- Cause: As in turn-foreign-media.md.
- Fix: TURN requests and responses belong to the allocation, and are in no dump.
- Test: `tests/integration/test_split_indirect_media.py`
- Cost: A dump no longer shows a failed TURN request.
