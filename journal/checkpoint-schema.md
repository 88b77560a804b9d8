# A checkpoint schema that can evolve

## Problem

A version 1 checkpoint was a concatenation of fields. Any new field made it unreadable, and an upgrade then lost the calls
in progress on every node.

| Option | Assessment |
|---|---|
| Protobuf messages | About 60 classes would need a message and two conversions, which run on the capture thread |
| A byte length before each object | A reader could skip unknown fields. But a release that ignores state may attribute wrongly, and lengths need a second pass or padding |
| A field count and a type hash before each field list | Chosen. Two bytes per list, and no `serialize` function changes. New fields go at the end and keep their defaults |

## The step from version 1

Keeping the old engine to replay version 1 logs would have meant two implementations of attribution. Instead a mirror of the
old release publishes the log. In the upgrade test, six sniffers with 200 calls are upgraded about 8 s apart. No packet is
foreign or silently lost, but 15% of the run's observations are missing inside gaps, because calls in progress lose their state.

A first version of the test upgraded a node every 3 s. A mirror was then stopped before it had published its owner's log, which
is why the procedure waits for that.

The test at first allowed needless gaps in 1% of the calls. [It now allows none](relaxed-checks.md#the-upgrade-test).
