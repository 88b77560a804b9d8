# Withheld packets

## Problem

Release 0.3.0 held undecided packets in memory for up to 5 minutes and a quarter of the memory limit, and then dropped them. A
relay with 2,000 calls reads 80 MB/s, so a partition of its proxy filled that memory in well under a minute. An operator could not see
the packets behind an `ambiguous` gap.

## Options

| Option | Why not |
|---|---|
| One copy in each candidate's index row | The usual late owner was no candidate, because its bindings were missing. Deleting one candidate would have to find the other copies |
| Store at once, and resolve only by records | A range that is split later would need dumps that select packets inside a block, and one block key shared by two calls, so that deleting one could not erase its packets |
| The sniffer remembers the block's location | The location is assigned outside the engine, so a replay would not know it |

## Choice

Packets stay in memory for 25 s, in which nearly all verdicts arrive and give ordinary fragments. They are then stored in a row
of their own, named by the stream. A late owner publishes a gap that claims them. The gap is void only once the index has copied the
fragment's record to the call, so a missing or deleted fragment leaves a gap, and so does an index node of release 0.3.0. The copy makes a
sealed dump independent of the deletion of a former candidate.

The cost is that a restart loses up to 25 s of undecided packets, with their gaps intact.

## When contested packets are stored

They were stored 25 s after their slice, like those of unknown calls. In `test_faults_disk.py`, one stream resumes from hold after its
proxy's outage and stays undecided until its BYE. Restarts of the relay lost so much of it that 2 of 5 runs had 0.13% of their observations
in gaps. Storing it after 5 s gave 0.025 to 0.055% in three runs. The stream is still undecided, because a re-INVITE that changes no
address does not confirm its binding.
