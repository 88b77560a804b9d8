# A sniffer's writes hung for 20 s after its partition

- **Found by** the history tester, a model, as a lead, and then by `test_faults_thread_sanitizer.py` and `test_faults_process.py`.
- **Symptom.** After a partition of 6 s, the sniffer logged `store.write_fragments: no response within 20000 ms`. A call that was sealed meanwhile had a
  `node_down` gap outside the partition until its next revision. That failed either test about once in ten runs.
- **Cause.** The store node's response stayed unacknowledged during the partition. When that ended, its kernel acknowledged the sniffer's requests, but
  reached `TCP_USER_TIMEOUT` before its next retransmission, and dropped the connection without an RST. The sniffer had nothing left to send, and waited on a
  half-open connection, which `ss` showed.
- **Fix.** A connection has keepalive probes each second while any request is older than 2 s. The retransmission timeout is limited to 1 s where the kernel permits it.
- **Test.** `TlsNetworkTest.FailsAPendingRequestIfThePeerDropsTheConnectionSilently`. With partitions that start while a slice is being sent, 4 of 4 live
  runs had a hanging write before the fix, 0 of 3 with the probes alone, and 0 of 3 with both changes.
- **Cost.** One probe per second on a connection with a slow request, and about two more retransmissions per connection and partition.
