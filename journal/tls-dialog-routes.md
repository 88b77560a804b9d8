# Which calls an undecrypted TLS record concerns

**Problem.** The record has only two hosts and a size. Counting only the hosts of a call's INVITEs gave
[foreign packets](bugs/tls-dialog-from-second-host.md). Counting every host gives [every call a gap](bugs/other-calls-tls-gives-false-gap.md).

**Choice.** `Leg::route_hops` pairs the receiver of each message with its sender and with the addresses in its Contact and Record-Route. Two pseudo hosts use the same lookup:

- `kNamedHost`, if the next TLS hop is a host name. A response repeats the node's own Record-Route, whose name must not count, so the leg keeps the number of values that it sent.
- `kUnknownHost`, if the leg has TLS with a host outside the cluster. It gives only a possible gap.

A record under the size of a SIP message matches neither, so the keep-alives of stale phones cost no call anything.

**The signaling loss.** A gap does not keep the next call's media out of a dump. Only a signaling loss does, and that applies to all bindings of the node.

| A record of an unknown host is a loss | Hidden BYE on a new connection | A stale phone with 5 messages per second |
|---|---|---|
| Never | 400 foreign packets | Both calls complete |
| Always, the first attempt | None | A call lost all 400 RTP packets |
| If it is that host's first in an hour | 400, because the connection's session tickets came first | Both calls complete |
| If it is among its first four, chosen | None | Both calls complete |

For `kNamedHost` every such record is a loss, because a foreign packet is worse than a gap. A trunk with host names beside many stale phones
therefore costs the node's calls their media until those connections close.

**Open.** A doubt that applies to one leg's bindings would remove both that cost and the exception for an unknown host's later records. It needs a new item between nodes.
