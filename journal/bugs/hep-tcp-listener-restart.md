# A restart lost HEP over TCP with no gap

**Found by** the connectors tester, a model. A call lacked 10 of its 15 SIP messages and had no gap.

**Cause.** The hook keeps capturing while the process is stopped, but a TCP sender cannot connect then, so it sends nothing.

**Fix.** Such a restart is a loss of signaling. The data directory records whether the listener has ever had a TCP connection, so
that a node with only UDP senders still restarts without a gap. Without that record, the node assumes a connection.

**Test.** `test_standalone_node_captures_calls_across_restarts`.

**Cost.** Every call on such a node has a gap for the restart.

[hep-sender-refused-in-restart](hep-sender-refused-in-restart.md) covers two more cases, and replaced the record in the data directory.
