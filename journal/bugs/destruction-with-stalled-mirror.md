# A relay that is destroyed while its mirror stalls loses over 250 ms (open)

**Found by** the fault tests on separate machines; see [slow mirrors](../slow-mirrors.md). The loss is in a gap.

**Cause.** Until the mirror is replaced, the batches since the stall are only on the relay's disk. Two failure domains have failed.

**Power loss is not affected**, once the relay returns with its disk: `MirrorTest.OwnDiskBoundsTheLossOfAPowerFailureWhileTheMirrorStalls`.

**Not fixed.** Traffic cannot wait for a mirror, so only a second mirror at all times would close the interval. That doubles the largest flow
between nodes and every takeover, and was not built. A faster replacement cannot reach 250 ms either: a healthy mirror's acknowledgement can take 120 ms, and its
successor needs the checkpoint and the whole current file first. With two mirrors, the same loss follows from two stalls. After the destruction no node
has these packets, so the gap is the only right answer.

**Test.** `MirrorTest.DestructionBeforeAStalledMirrorIsReplacedHasABoundedLoss` is the expected failure.
