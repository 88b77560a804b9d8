# Slow mirrors and recovery after a reboot

## Problem

With its mirror's link capped at 20 Mbit/s, a destroyed relay lost 2.9 s instead of 250 ms, because only a write timeout
of 2 s replaced a mirror. After all nodes lost power, no mirror would confirm any sniffer's state. After a reboot, a busy
relay's rings overflowed while it replayed its log.

## Detecting a slow mirror

| Option | Result |
|---|---|
| A shorter write timeout | Not built. A response waits for a sync, and up to 110 ms for the sender's next wakeup, so a healthy round trip can exceed the bound. Each false alarm would leave the log without a mirror |
| Two mirrors at all times | Not built. It is the only design without an exposed interval, but it doubles the largest flow between nodes |
| The delay until the mirror has the bytes, with the old session kept until the new one is current | Chosen. A mirror publishes what it has received, so its sync does not count for the bound. A false alarm costs one copy of the log |

A relay with 300 calls was destroyed after a token bucket had capped its mirror at 20 Mbit/s. Each row is one run on a
loaded machine.

| Design | Destroyed after the cap | Mirror replaced after | Loss |
|---|---|---|---|
| Release 0.3.0 | 4 s | 3.6 s | 2,259 ms |
| Chosen | 1.5 s | 0.84 s | 75 ms |
| Chosen | 3 s | 1.03 s | 67 ms |

A destruction before the replacement still loses the time since the cap. That interval grows with the current file, which
is copied at 100 MiB/s.

The first version promoted a successor as soon as it had the current file. When all disks of a test cluster stalled together,
it gave up a slow mirror for one that then timed out, and the relay lost its state at the next fault. A successor must now
acknowledge a batch in time first.

We suspected that the replay of a slow mirror's short copy had put 15 RTCP packets in the wrong call. The manifests
contradict that: the relay continued its whole local log. They suggest that the gateway kept an RTCP stream with unchanged
ports and SSRC in the earlier call while the relay was down.

## Checkpoints

A relay with 2,000 calls replaced healthy mirrors. Its checkpoint is ten times the size of a batch, and the next batches queue
behind it. One that took 105 ms to arrive delayed two batches by 111 and 100 ms, and three deliveries over 120 ms make a mirror slow.

| Option | Result for a checkpoint of 26.6 MB |
|---|---|
| Exempt these deliveries, or send batches first | Not built. A batch cannot be replayed without its checkpoint, so the delay is real |
| LZ4 | 7.8 MB in 38 ms of CPU time |
| **Zstandard at level -1** | 5.9 MB in 68 ms of CPU time. The rings are not polled meanwhile, so eight threads share the work |

In two concurrent clusters on eight cores, a checkpoint took 23 to 115 ms to arrive without compression, and 3 to 26 ms with it.
A relay with 10,000 calls still replaced its mirror three times in 30 s, at a load average above 22.
One with 2,000 calls, at a load average of 33, kept its mirror for 52 s in a run with 45 s of traffic, and then replaced three in 7 s. The cause of both is unknown.

## Confirming the state after a power loss

A local log cannot show that its disk is not an old one. Resuming it without a witness would reuse track and gap keys, and
claim coverage for calls whose bindings it lacks. A restarted mirror's copy is no better by itself, but two disks that end
at the same time are accepted. The sniffer waits 15 s for its mirror candidates, which by calculation is about what the
default memory budget holds at 2,000 calls.

With 1,200 calls, all six processes killed, their rings removed, and starts 1.5 s apart, all three sniffers resumed in 0.2
to 4.0 s, and the relay's rings did not overflow. With release 0.3.0 all three discarded their state.

The first drain of new rings released every position, also of empty polls. A kill in the first 200 ms then made the logged
position unusable, so it now releases only after polls that had packets.
