# What a node must know before it stores a payload

## Problem

Six reproducers stored excluded audio or a card number, because a node took the absence of a selector or a command for proof that there was none. The opposite, dropping payloads whenever a node is silent,
had been rejected: one sniffer's outage would cost the audio of all its calls. A node therefore needs to know whose report it lacks, and has to wait for it.

Only the chosen options were built. The figures for the others are estimates.

## Whose report

| Option | Result |
|---|---|
| The earliest watermark of the leg's neighbors | Misses a gateway behind a proxy |
| Each node reports each call's progress in every slice | About 20 items per call and slice |
| A node reports the silence of its neighbors to their calls | A burst of items for all calls at each fault, and a delay for each hop |
| **A call lists its members. A node asks each for one watermark per slice, for all calls together** | Chosen |

A watermark proves nothing about a node in between, so a new selector also goes directly to each member. The losses that come with a watermark are separate from those for attribution: the release of any address counts there,
and would have paused every call. A proxy is a member only of calls with commands, since it cannot transfer a call. A caller ends the membership of a callee that has failed, or a failover would have no audio.

## How to wait

| Option | Result |
|---|---|
| Hold the fragment in the output | The node's coverage waits too, so one silent gateway delays every seal on its relays |
| Publish a gap, and hold the fragment | A crash then loses the RTP headers as well |
| **Store the headers at once, keep a copy, and emit it again** | Chosen. A manifest already prefers the copy with more content and a longer retention |

The first emission is always a reduced block, so that one block never has two versions of a track. A reader ignores a reduced version that the manifest does not list.

## Where digits are decoded

Decoding a fragment at its cut needs no work on the capture path. But all nodes cut a slice at once, so each would wait for the others in every slice, and an engine that resumes from a checkpoint never cuts the slice before it.
`DigitMonitor` therefore decodes packets as they arrive. Its state is in the checkpoint, and a restart no longer counts as a pause.

## Wrong guesses

- The last digit of a card ends before the resume command. Its end packets are repeated after it, and RFC 2198 repeats it in the packets of later digits.
- A watermark covers a node's RTP commands. The property test showed a relay whose stream stayed undecided until its proxy returned, so the gateway released its copies before the resume command was certain. A command of an undecided stream now makes the call wait.
