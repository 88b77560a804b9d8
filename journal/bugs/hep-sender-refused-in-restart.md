# HEP senders that the kernel refused in a restart lost messages with no gap

**Found by** the capture tester, a model, for UDP: 5 of 16 messages from a connected socket failed with ECONNREFUSED. The fixer of
[hep-tcp-listener-restart](hep-tcp-listener-restart.md), a model, found the case of a sender's first TCP connection.

**Cause.** The listener's sockets close with the process. The kernel then answers a datagram with an ICMP error, which fails the
sender's next send, and a SYN with a reset. Only a running process recorded TCP senders.

**Fix.** The pinned hook knows the listener's endpoint. It records any TCP segment for it, which makes the restart a loss. It gives
UDP datagrams for it the packet type of a link-layer broadcast, for which the kernel sends no ICMP error, so nothing is lost.

| Rejected for UDP | Reason |
|---|---|
| A loss if an ICMP error was sent | An unconnected socket ignores the error, and its packets look the same. Each restart would give complete calls a gap |
| The hook drops the datagram | Another collector that takes the port of a stopped node would receive nothing |
| systemd's descriptor store | It covers only nodes that systemd runs |

**Tests.** `HepEndpointTest`, and `test_first_hep_connection_during_a_restart_is_in_an_outage`.

**Cost.** One function call for each frame that is not plain RTP of a captured call. A UDP sender cannot tell that the node is stopped.

**Undecidable.** A TCP sender that drops messages after the restart, while it waits to reconnect, sends the same packets as one that has
nothing to send.
