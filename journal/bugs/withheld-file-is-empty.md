# `fetch --withheld` lacked the packets of an `ambiguous` gap

**Symptom.** After a relay was replaced, a gateway withheld 5 s of its stream in 4 of 36 calls. Their withheld files were empty 85 s later.

**Cause.** A slice with several ranges and an unknown candidate stayed in the sniffer's memory for up to 4 hours. A stored range can be claimed
only as a whole, and the unknown call's binding might have divided it.

| Option | Assessment |
|---|---|
| Store a copy, and keep the packets in memory | It would [emit a packet twice](withheld-track-emitted-twice.md), and deleting the owner would not erase the copy |
| Store after 25 s, like every other slice | Chosen: it removes a rule, and the packets survive the node. No test had a range that was divided later. One that is gives `late_binding` gaps |

A file can still lack packets that a restart lost, or that the deletion of another candidate erased. Its comment now names those slices.

**Tests.** `SliceWithSeveralRangesIsStoredWhileAnUnknownCallCanOwnIt`, `WithheldFileNamesTheSlicesThatItLacks`.

**Two regressions of the first version.** Slices were also divided when the unstored bytes exceeded their limit, which left gaps after a restart in a
short partition; only age and a lack of memory divide them now. And a stored range was claimed only once every range of its slice was final, whereas packets in memory
had gone to their owner at once. Seed 12 of `all_features.json` showed that as a dump that grew when its relay was destroyed. A range is now claimed as soon as it has an owner.
