# An early seal stores no packet

## Problem

[Early seals](early-seals.md) stored a copy of a call's last packets for a waiting client. Three bugs came from that copy, and one put another call's packets into a final dump
([bug](bugs/lookup-changes-final-dump.md)). A verdict can change until the cut, 2 to 7 s after a packet, so any copy decides with less evidence.

## Options

Only the last was built. The times of the others follow from the timers.

| Option | Time from the hang-up | Why not |
|---|---|---|
| Copy only after a watermark of every node with SIP | Under 5 s | It waits for nodes that the call does not name, and late HEP copies and peers' attributions can still change a verdict. The second implementation of the cut stays |
| Nest the copy in the completion record, where no final seal reads it | Under 5 s | The early dump can still have a foreign packet. After a takeover, the final dump can lack packets of the early one |
| Cut every cleanly ended call early, whether or not anyone asks | Under 5 s | Sound, because the time does not depend on lookups. It changes the capture log and the batches of every call, so it belongs with the work on speed |
| Give only final seals | 43 to 48 s | Needless: coverage for one call stores nothing |
| Complete a call only after its regular cut | 4 to 10 s | Chosen |

The choice removes the copy from the slice cutter, the signaling buffer and the log encoder, and the urgent path from the fragment sender.

## Figures

One run of 60 calls of 3 s on 12 local nodes, with `fetch --wait` from each hang-up: 6.6 s at the median and 9.2 s at most. The tester's two runs on 0.5.0 had 13 and 14 of 60 above 10 s, for
[another reason](bugs/waiting-fetch-exits-or-sleeps.md), and none above 6.5 s for calls of 20 s. So the removal costs up to 3 s.

## What remains

A final dump that was sealed early keeps the line `Complete until` in its comment, so that the early revision and its bytes stay valid. Its packets and gaps do not depend on lookups, but that line does.
Dropping the line at the final seal would give every early fetch a second revision, and dropping it from the early file would hide that later packets can be missing.
