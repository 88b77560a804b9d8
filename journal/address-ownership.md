# Address ownership

## Problem

Release 0.3.0 gave each address one owner, the latest to register it, and sent each binding once. After a floating address
moved, a call kept 1,962 of 16,016 packets, with no gap. With one address on two relays it kept 6 of 2,006. The topology was
not in the capture log, so a replay could differ from the original.

## Options

| Option | Result |
|---|---|
| Send bindings again when the registered owner changes | Not built. It fails when etcd is down, when both nodes always have the address, in `split`, and for calls that end in the 2 s before a node notices the move: about 100 calls on a relay with 2,000 |
| The old owner hands its bindings to the new one | Not built. In a real failover the old owner is dead |
| A node asks for the binding of each unknown stream | Not built. It does not know which proxy to ask, so each stream of a failover would be a broadcast |
| Bindings go to all owners, ended bindings are retained, and a node claims the addresses whose media it carries | Chosen. One broadcast for each address. All six live cases of a moving or shared address are exact, and the recorded keepalived failover has 3,407 of 3,407 packets in `split` |

## Consequences of several owners

- A dead relay keeps its registration, so every later call on its address would have a `node_down` gap. A manifest therefore
  counts a standby's outage only while no other owner carried the media.
- In isolated networks, an owner gets bindings for calls that it never carries. They yield to a call whose signaling the owner saw
  itself. Preferring the local node as the only owner was simpler, but it loses media without a gap when a proxy and a relay
  share a machine and the address floats by routing.
- The silence of one node proves no media timeout, because the media may have moved. The same mistake sealed failover calls
  early after a site outage: a gateway that had carried 1 s of early media counted as a witness of silence. Only the nodes
  of the last media path count now.

## A public address that is only in SDP

Guessing a binding on the node's own address for every unowned SDP address would give a proxy's unrelated UDP to calls.
Discovery instead needs a stream whose local port and whole remote endpoint match the SDP.

## A successor that nobody hears of

If an owner dies and its successor's sniffer is unreachable, no record links the call to the successor. A gap on all sniffers for
every outage would cover that, but would list 400 healthy nodes after each crash. Instead, only a call with an outage reads the
coverage of all sniffers, and names those that were down too, or had RTP without a binding on a shared address.

Discovery first sent 16 streams at intervals of up to 10 minutes, so unrelated RTP could hide a short call. It now sends each new
stream. One case has neither packets nor a gap: a public address that is not advertised and appears only in another node's SDP,
while its node's sniffer is unreachable or its NAT also changes the port.

## Moves that no registration shows

A sweep of 20,000 simulation seeds had 11 silent losses and 8 needless revisions that a moving relay or gateway address caused.
Every rule until then started from the times of registrations and claims. Those are wrong or absent when an address moves
for 4 to 300 ms, when its nodes are down, or when etcd or the proxy is unreachable for longer than an ended binding is kept.

| Option | Result |
|---|---|
| Claim an address at its first packet, instead of the tenth | Not built. One flooded frame would make every node on the switch an owner, and send it all the relay's bindings |
| Keep ended bindings until the node has heard from all others | Not built. It has no bound, and does not help a port that no SDP announces |
| The new owner tells the old one of its unattributed streams, which publishes the gaps | Not built. After a partition of 135 s the old owner has forgotten the calls |
| Every lookup reads the coverage of all sniffers | Not built. It reads 400 rows instead of about 4 |
| The node with the packets writes them into the coverage row of each other owner | Chosen. Both halves reach the index independently and after any delay, and a lookup reads no additional row. It replaced a loss of 60 s without addresses, which gave gaps on unrelated gateways |

| Change | Seeds that it addresses |
|---|---|
| Unattributed media in the owner's coverage row | 5 losses |
| A possible successor gets the gaps of the whole call, and its outage counts from 5 s before the owner's | 3 losses |
| A standby's outage counts from the first early media, and silence must be captured on every owner | 2 losses |
| A released address without a successor counts as an outage of its owner | 1 loss |
| An owner that appears after the call's window is ignored | 8 revisions |

The changes were measured in two steps, not singly. The simulator had hidden a node's own address changes from it while etcd
was unreachable, which the real membership does not do, so the fourth change needed that corrected.

Two attempts failed. Starting every owner's outage 5 s earlier gave gaps on nodes that were down only in those 5 s, so now a
node's outage must reach the owner's. Reporting a release only while it lasted missed an address that returned before the slice
was published, so the report is derived from the history.

A denser workload added up to three media moves beside each plan's faults, and faults of the standby. It found 12 losses in 1,200
plans that the drawn seeds had not. Nearly all came from the standby rule: any packet on one owner excused the outage of the others,
also of the only registered one. Adding cases to the standby's window (early media, the last packet) fixed only some. The rule is
now inverted: a node is a standby only while the registrations are constant and name another node. A second draw of 1,200 plans then
had two losses and one foreign packet, with other causes. The first such run also found 358 foreign packets: a relay that was stopped while
its address left and returned replayed its backlog with the bindings of an ended call.

## Short moves to a node without coverage

In about 1 of 2,000 dense plans, an address was on a dead or partitioned node for 11 to 873 ms, and calls lost packets without a gap.

| Option | Result |
|---|---|
| Any lost packet gives a gap on every node without coverage | Not built. Loss on access networks is common, so one dead sniffer would give gaps to calls on all other nodes |
| Stream records list the time of every loss | Not built. It narrows the gaps but finds no further one, and enlarges the records of all lossy calls |
| Any lost packet counts for known owners, and a difference between the two ends of a hop counts for all sniffers | The three plans pass, but about 45 of 20,000 seeds got an `address_moved` gap on an unrelated failed node, as would every call with real loss between two nodes |
| The same, but only a packet that a sender without an outage lacks counts for all sniffers | Chosen. No network loss causes that, and the three plans still pass |

What remains has two executions with equal captures. Node B's sniffer is down in both, and a customer sends packet P to node A's address.

1. The address is on B for 10 ms, between two of A's checks of its interfaces. B receives P, and sends nothing to another node for it.
2. The address stays on A, and the customer's network drops P.

Every running node captures the same packets and registrations, but only the first execution lacks a packet that reached the cluster.
If P leaves a hole in RTP sequence numbers and B is a present or former owner, both get a gap. If B never had the address, a gap would be the
first option above. If P leaves no hole, the captures also equal those of a third execution in which P was never sent, so every call would need a gap.

Four cases are decidable from packets but not from records, and are not solved. Records do not count the SIP messages and relay commands
of a hop. A stream without any record on one end looks like one that leaves the cluster. A node that fails before it publishes a stream's
record loses the counts. Lost RTCP has no time, so it is dated by lost RTP if there is any: counting its whole stream gave an ordinary call a gap on
an unrelated gateway that failed 8 s after the call's relay. The second and the fourth case were [fixed later](bugs/short-move-leaves-no-gap.md).

## Expired claims

A relay withheld a gateway's stream, because a standby had claimed the gateway's address at that time. The claim expired 150 s later and left the
topology, so the relay attributed the stream without new evidence, and a sealed dump changed. Ending the claim's range instead would make each
expiry a release, and so a move. The topology therefore keeps expired claims of senders separately, for this one decision.
