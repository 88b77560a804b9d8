# TLS that no sniffer read hid messages without a gap

Each case has two executions with equal captures.

| Capture | Complete | Incomplete |
|---|---|---|
| A proxy forwards a call in plain text, and sends TLS records without a key or copy during its setup | The records are another call's | They are a parallel attempt that failed |
| HEP has copies of a hop whose port is not in `sip-tls-port` | The server copied every message | It omitted a whole transaction, such as an INFO |

A gap would mark every call of such a node as incomplete, and suppress its findings. So the call gets an `encrypted` possible gap on that node, from a record with the reason `unread_tls`.
Learning the port from the copies would decide the second case, but the capture hook would then copy connections that any HEP sender names.

**Tests.** `test_unread_records_during_the_setup_may_be_a_parallel_attempt` and `test_copies_of_a_port_whose_records_are_not_read_may_be_incomplete`.
