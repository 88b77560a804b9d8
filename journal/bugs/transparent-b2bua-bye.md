# A BYE on one side of a B2BUA with equal tags ended both sides

- **Found by** the connectors tester, a model.
- **Symptom.** An SBC kept the Call-ID and both tags, and kept the caller after the callee's BYE. The later media was in no dump and no gap, or the next callee was another call.
- **Cause.** A leg had one dialog per To tag for all its hops.
- **Fix.** If a host sent the INVITE with one Via and another Contact than it received, a BYE ends only its side of that host. The other side must have had an ACK.
- **Test.** `test_split_transparent_b2bua.py`.
- **Cost.** 16 bytes per attempt.
- **Remainder.** The other side [ends after 2 s](one-sided-bye-never-ends.md) without a request. A later re-INVITE resumes it, but a later callee is
  another call, and a new stream before any request is in no dump. The test with `next_start=9` expects that failure.

**Later fix.** After 2 s the other side counts as ended but keeps its bindings. Its media extends the call, and a request or another callee resumes it. The test passes with any pause.
