# A proxy's writes hang for 20 s after its partition

- **Found by** the history tester, a model, as a lead, and then by `test_faults_thread_sanitizer.py`.
- **Symptom.** After a partition of 6 s, the proxy logs `store.write_fragments: no response within 20000 ms` for one or two store nodes. That showed in
  11 of 11 runs of the test. In 2 of them, a call was sealed meanwhile with a `node_down` gap outside the partition, which fails `test_no_answer_is_wrong`.
  In the one that was examined, a later revision had no gap.
- **Cause.** Not found. The requests were sent during or just after the partition. The test's partition is as long as `kUnacknowledgedTimeoutMs`, so a connection
  that only one side has closed is a candidate. A request that times out does not close its connection.
- **State.** Open. No fix was attempted, and it has no expected-failure test.
