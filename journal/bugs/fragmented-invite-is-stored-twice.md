# Two packets of a fragmented INVITE are in a dump twice

**Found by** simulation seed 6000757, which 0.5.0 passes, also with the fault at 11 other times. It now fails at 7 of those 12 times. The commit that changed this was not identified.

**Cause.** A gateway's log is damaged, so it and its mirror each cut the same slice. The INVITE's first IP fragment precedes the start of its leg, so `SignalingBuffer::assign_builders` can take the later
packets for a second call, with track keys from 65537. One cut did so and the other did not, and a dump removes repetitions only under equal keys.

**Open.** Packets with equal `identity.call_start` should share a builder. That was not tried. It changes the keys that a replay of an older log gives.
