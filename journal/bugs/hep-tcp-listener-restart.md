# A restart lost HEP over TCP with no gap

**Found by** the connectors tester, a model. A call lacked 10 of its 15 SIP messages and had no gap.

**Cause.** The hook keeps capturing while the process is stopped, but a TCP sender cannot connect then, so it sends nothing.

**Fix.** Such a restart is a loss of signaling. The data directory records whether the listener has ever had a TCP connection, so
that a node with only UDP senders still restarts without a gap. Without that record, the node assumes a connection.

**Test.** `test_standalone_node_captures_calls_across_restarts`.

**Cost.** Every call on such a node has a gap for the restart.

**Not covered.** A sender whose very first connection falls into the restart, and a UDP sender that drops messages after an ICMP error.
`test_first_hep_connection_during_a_restart_is_in_an_outage` is the expected failure for the first.
