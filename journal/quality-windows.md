# Quality in windows

## Problem

Three calls through Kamailio and rtpengine were plainly bad, and had MOS 4.3 or 4.4 and no finding: 40% loss for 5 s of 3 minutes, 16 stalls of 400 ms, and 15% loss
behind the last node. The records had one loss count per stream, the jitter at its last packet, and an RTCP count that nothing used.

## Options for the records

| Option | Cost | Result |
|---|---|---|
| An entry for every window | About 4 bytes per 5 s and stream: over 800 bytes for a flawless call of 3 minutes with 6 streams. A counter per packet | Not built |
| Only the worst window | A few bytes | Not built: it cannot be plotted, and cannot show which hop added the damage |
| Read the packets when findings are computed | Every seal reads its blocks | Not built |
| An entry only for a window with loss, a stall or jitter of 20 ms | Nothing for a flawless stream. 7 bytes plus 2 to 6 per entry otherwise | Chosen |

Entries are made in branches that the packet path already had: an irregular sequence number, an interval of 200 ms, and the check of the clock rate at high jitter.
So a window has no packet count, and its ratio uses the stream's mean packet time. Windows start at multiples of 5 s of cluster time, so those of two nodes can be
subtracted. One event can fall on both sides of a boundary at two nodes, so the difference of the totals bounds the sum of the differences.

## Stalls

A long interval in which the RTP clock hardly advances is not enough: a sender that pauses without advancing its timestamps looks the same at that moment. A stall
counts only once the stream has made up half of the delay, which is checked at the next irregular packet or at the report. A sender that freezes and never catches up is
therefore not found.

## RTCP

Reports are kept as intervals and not spread over windows by the sniffer, because one interval can span a hold or a gap, and only the findings know those. The receiver
also counts every sequence number that is missing at the node, including the harmless ones, so the node's raw count is subtracted. Asterisk's callee reported 40 lost
packets that were only DTMF events converted to INFO. Reports from a node are ignored: Asterisk reported 110 packets as lost that had gone directly to the other party.

## Ratings

Rating every stream by its worst window would make a long call with even, light loss look worse than a short one. So a window replaces the mean only if it is audible
and has stalls or three times the mean loss. The first version applied that factor to stalls too, and rated four stalls in a minute 4.2 beside their finding.

The thresholds, 5% of a window and 0.5 s in total, are judgements and were not fitted to listening tests. Among the labelled recordings, only the relay that stalls for
1.4 s gained a finding.
