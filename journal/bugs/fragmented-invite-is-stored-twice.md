# Two packets of a fragmented INVITE are in a dump twice

**Found by** simulation seed 6000757, which 0.5.0 passes, also with the fault at 11 other times. It now fails at 7 of those 12 times. The commit that changed this was not identified.

**Cause.** A gateway's log is damaged, so it and its mirror each cut the same slice. The INVITE's first IP fragment precedes the start of its leg, so `SignalingBuffer::assign_builders` can take the later
packets for a second call, with track keys from 65537. One cut did so and the other did not, and a dump removes repetitions only under equal keys.

The two cuts differed because the local log lacked the last batch, which the mirror had. The restarted sniffer read those packets from the rings again, this time after the proxy's announcement, so the leg had
its parent's earlier start. Release 0.5.0 numbers its tracks in the same way, so only the timing of this seed has changed.

**Open.** Packets with equal `identity.call_start` should share a builder. That changes the keys of every INVITE that has several packets and no known parent, so it needs a new `kCaptureLogVersion`:

| Option | Objection |
|---|---|
| Share the builder now | The restart of an upgrade emits again what 0.5.0 has published but not yet marked in its log. Such an INVITE in that slice would be stored twice |
| Share it from the first slice after the upgrade | A mirror of 0.5.0 that publishes an upgraded sniffer's log does the same, for every such INVITE of one or two slices. The bug needs one in a lost batch of 100 ms |
| Remove the repetition in the dump | The manifest selects tracks and counts packets from records, which have only keys |

**Test.** `SignalingBufferTest.KnownIssueTrackKeysDependOnWhenTheParentIsKnown` expects the failure, whatever the timing.
