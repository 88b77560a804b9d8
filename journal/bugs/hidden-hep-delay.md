# Late HEP copies with a wrong clock gave media to another call on its ports

Found by the engine tester's random calls, and then by those of the HEP fixer, both models. Open for coincidences.

**Symptom.** A call that is shorter than the delay had its media in the dump of the port's previous or next call, or lacked it without a gap. In
test_split_random_hep.py, whose calls reuse ports within seconds, 71 of 809 scenarios failed, 7 of them with a right clock.

**Causes.**

- The wait for stalled copies ended 1 s after the binding did, although the next call's copy could follow.
- Media before the copy of its call's INVITE proves a hidden delay, but later streams were judged by the same times.
- A party behind a NAT got no gap for such media, and a stream could be eliminated by an answer time that was that of its copy.
- A delay plus a slow clock of over 30 s counted as no delay.
- A late copy adopted the relay session of the port's next call.
- With a hidden delay, the copy of a short proxied call's INVITE started a second call.

**Fix.** `has_doubtful_hep_times` reviews every owner that only HEP times select. Unless the stream starts and stops with the binding, it waits for the 30 s in
which a rival's copy can arrive, and stays withheld if the rival fits it too. `LateCopies` matches a proxy's INVITEs by Via branch.

A first version also waited without any sign of a delay. The linking tester, a model, found that the next call then took the waiting stream for media before
its copy, which gave false gaps with punctual copies (`test_port_reuse_with_punctual_copies_gives_no_gap`). Only media outside every other call is now such a sign.

**What remains.** With a wrong clock, 9 of 2,021 scenarios still fail, and about 3% of those in which all calls have one Call-ID and From tag. None failed with a right
clock. Two executions with equal captures: the copies of A arrive from 12 to 20 s and those of B from 24 to 32 s, each with the time of its arrival. Their ports carry RTP
from 12 to 20 s only.

1. The copies are punctual. The RTP is A's, and B is silent.
2. The clock is 12 s fast and the copies are 12 s late. A is silent, and the RTP is B's.

Failing closed here would hold all media from HEP for 30 s, and withhold it wherever ports are reused in that time.

**Test.** `test_silent_call_gets_no_media_that_a_hidden_delay_moves` in test_split_random_hep.py, whose seeds failed without the fix.

**Cost.** Doubtful streams stay in memory for 30 s, and ended bindings from HEP longer. More calls with late copies on reused ports have gaps.

[Outages of a sender](../hep-outages.md) have since replaced the estimate that this fix used, and now fail closed here for a sender without captured TLS records.
The two executions remain if B's copies stall for over 30 s, because a quiet sender looks the same: `test_silent_call_gets_no_media_that_starts_at_its_copy_before_a_stall`.
