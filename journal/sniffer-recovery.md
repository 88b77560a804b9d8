# Sniffer recovery

Live figures are for a 2,000-call relay (about 390,000 observations/s) on a shared 32-core machine at a load average of 18
to 50.

## Restart before the ring overflows

The 256 MiB media ring holds 2.8 s, and a restart may use 2 s of it. The retained log is about 10 s long.

| Option | Result |
|---|---|
| Replay the whole retained log, then capture | Not built: twice the replay of the next option |
| Replay only the last file, and older files in the background | A kill at the end of a slice took 2,427 ms to resume, and 359,000 packets were dropped. I had guessed 0.5 s |
| **The same, while a second thread moves packets out of a ring that is over half full** | Replay still takes 1.1 to 2.6 s. No drop in six such kills. In the run that was checked, all 5,104 calls were exact |

Moved packets are not durable until the engine logs them, so a second kill during the replay turned them into a gap,
until they got a [spill file](bugs/second-kill-during-replay.md).

## A disk or rings that did not survive

A relay acknowledges bindings and publishes receipts for them. If it then loses that state, it discards those calls' media
while its coverage looks complete. The relay alone cannot tell an old disk from a reboot.

The first design started a new log in both cases and marked its coverage as invalid for earlier calls. That is safe, but
every call in progress had a gap until its end, and it remains the fallback. Now peer updates are acknowledged only after
both log writes, so the mirror's copy shows whether the local state is current, and supplies it if not.

## Outages of the stores or the index

Fragments arrive at 40 MB/s, so they are dropped from memory after 12 s and later replayed from the log. In a 30 s
partition, anonymous memory rose from 0.6 GB and levelled off at 1.4 GB, and the backlog was published 17 s after the link
returned.

Three wrong assumptions about replay were found by seeded tests, a live partition and reading the engine:

- Replay does not give every output again. A late binding releases packets from before the checkpoint, so those fragments
  stay in memory.
- A receipt cannot be published when the engine emits it. The packets that waited for the binding follow up to 2 s later,
  and until then the receipt made old coverage count. One seed in 100 showed it.
- The gaps that a takeover derives from the end of its copy are not final, because the owner may be alive. They carry the
  copy's end time, and later coverage voids them. My first version did so for every slice, and silently lost 68 RTCP
  observations when the owner returned with an empty disk and had only the last file. It then applied to the last slice, which left
  needless gaps whenever a cut-off mirror took over a healthy owner. It now applies since the last checkpoint.

A fourth needs two faults. A takeover's coverage includes media whose binding reached the owner only after the copy ended. It
does not count without the receipt, which the owner publishes after it has stored that media from its live output. If the
owner is still replaying an older range that holds the media, the call briefly showed no gap for it. The same could happen
when late fragments are dropped during an outage because the memory limit is reached. Such receipts now wait for the replay.

## Admission

Load follows admission by the ringing time plus the 5 s averaging window. With feedback alone, a burst of 2,000 calls in 3 s
put 1,570 on a relay whose budget was 40,000 observations/s, or 200 calls. Counting each recent call at a nominal cost
admitted 215, all exact, and the other 3,361 were `not_captured`. The shed calls still cost observations: the node saw 46,000
per second with about 120 admitted calls.

## Time to a takeover

A call that ended 37 s before its relay is destroyed needs the relay's last coverage within as little as 7 s, or its first
revision gets a gap that hides nothing. On 400 machines, the takeover began after 5.7 s, because each probe's timeout was added
to the probe interval. The times below are from pausing a relay with 2,000 calls, one run each.

| Change | Start, s | Last slice published, s |
|---|--:|--:|
| Probes at a fixed rate | 4.5 | 10.2 |
| Also repeating a probe at once after a timeout, and replaying 32 observations per engine call | 3.7 | 9.0 |

A restarting owner refuses probes instead of ignoring them, so it still has 4 s.

## One observation in a dump twice

A live run with SIGKILL and partitions once had two duplicate RTP packets, and its logs were not kept. The hook, the ring reader
and the generator have no path that repeats a frame. About 70 simulated runs with 50 concurrent calls and 10 to 12 such faults each had no
duplicate. Reading the code gave two causes and a sweep gave a third. Which of them caused the live failure is unknown.

| Cause | Fix |
|---|---|
| After SIGKILL, the mirror had batches that the local log lacked. If the clock offset changed in them, the takeover and the owner put one packet in two slices | The offset changes only in the first half of a slice, so its batch is committed before the slice ends |
| A takeover gave a whole track to one leg, and the owner a part of it to another. Only whole tracks were deduplicated | A divided track records the indexes of its packets, and the manifest lists their union |
| When a track's earlier packets were attributed late, its later ones were emitted again under another key | An owner keeps its key, and the union ignores that part of the key |

The union also ended a dump that shrank: the owner's packets 5 to 49 had replaced the takeover's packets 0 to 25.

Two other fixes for the first cause were not built. Downloading the mirror's tail at every restart costs up to 500 ms while the rings
fill, and fails if the mirror is unreachable. Removing equal frames in the dump would also remove the network's real duplicates.
