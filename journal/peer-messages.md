# Fewer and cheaper messages between nodes

## Problem

On 400 machines a call cost about 40 requests, at about 60 µs on each side, and the target is 15. `scale_simulation 100 --combined --calls-per-node 170 --warmup-seconds 25 --seconds 10`, with the
fleet's talk time, hop delay and clock spread, showed that 82.5 of a node's 112.9 requests per second were peer updates. A temporary counter in the outbox divided them by content:

| Direct requests that carried | Share, approximately | Does the receiver need it at once? |
|---|--:|---|
| Only a gateway's bindings, for the relay | 20% | Only if the proxy's sniffer missed the SDP |
| A proxy's new binding, for the relay | 18% | Yes, for its filter |
| A gateway's verdicts for RTP and RTCP | 16% | No. A relay that knows the sender as an endpoint decides by the addresses |
| A relay's verdicts | 15% | Yes. The gateway waits for them |
| A report that a call's media is still running | 10% | No |
| A proxy's bindings, for the gateway | 9% | Only where a second proxy is between them |
| Only the end of a proxy's binding, for the relay | 4% | No. It counts with the next watermark |
| The root of a linked leg, and others | 8% | Yes |

The outbox already sent one request per peer and poll. **Batching per peer cannot help at this size**: a gateway and a relay share 0.06 calls per second, and the events of a call are seconds apart.

## Changes

| Change | Figure | Before | After |
|---|---|--:|--:|
| [Updates that can wait](../docs/formats/rpc.md#when-peer-updates-are-sent) are sent at the whole second, in the watermarks' bundles | Direct peer updates per node and second | 82.5 | 26.3 |
| | Bundles | 2.0 | 3.7 |
| | All requests | 112.9 | 58.2 |
| | Control kB per node and second | 124 | 125 |
| A wait for a future or condition is an element of an intrusive list, and so is a spawned task | Allocations per wait for a response, without its timer | 5 | 0 |
| The outbox serializes updates without a copy, and authorization parses only their sender | Not measured alone | | |

The engine gives each update a send time, and the outbox holds it. So an update that waits is in the capture log like any unacknowledged one, and neither the protocol nor a checkpoint of the engine changed.
The engines' unit tests now deliver updates with the same delay.

**Costs.** Such an item arrives up to 1.4 s later, or 2.5 s behind a paused hub. A sniffer that loses power keeps the last second's ends until it returns, where it kept those of 0.1 s. Bundles grow from 3.3 to 10.4 kB per node and second.
On 400 machines each gateway sends 12 more bundles per second, so each index node receives about 170 more (calculated).

## Not built

| Option | Why |
|---|---|
| A relay's verdicts wait too | A relay has 15 per second for 12 hubs, so it would send nearly as many bundles. The gateway would also request a third of them, at a stream's age of 2 s |
| A gateway omits the bindings that the proxy has confirmed to it | They keep calls exact while the proxy is cut off from the relay |
| No response to a proxy's binding, whose next watermark acknowledges it | About 0.35 of 42 cores (calculated). A restarted relay would get its bindings after up to 1.7 s, not 0.1 s |
| A response waits up to 1.5 s for another frame | Under half would find one, which is 0.6 ms/s per node (calculated) |
| Two hubs per request, so that a node sends and receives one bundle | The round trip would approach the 1.4 s after which a sender repeats the request |

## What stands in the way

- Two thirds of the remaining direct updates are a proxy's offer and answer for the relay, and the relay's verdicts for RTP and RTCP. They are four to five requests per call between pairs that have no other traffic.
- The mirror takes 10 requests per second, or 2 per call. Fragments, plans and stripe pieces are 15 per second at 100 nodes, and grow with the cluster.
- I expected idle timers to wake the event loop. A counter showed 40 wakeups per second on a sniffer with 170 calls: 10 each for the poll's timer, its completion and the mirror's requests, 5 for log writes, and almost none for peer updates.
- The loop's profile is flat. Outside the kernel, the cipher and `memmove`, no function exceeds 0.4 of its 31 ms/s.
