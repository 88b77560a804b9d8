# After a reboot or upgrade, an interface that had carried calls was taken for unused

**Found by** the fixer of [restart-forgets-interface-use](restart-forgets-interface-use.md), a model, by reading. If such an interface was
removed and its traffic took an uncaptured one, that traffic had no gap.

**Cause.** The time of an interface's last packet is in the pinned state. New rings and those of release 0.3.0 have zero there, which
was read as "never used", although it means "unknown".

**Fix.** A node whose data directory shows an earlier process, and whose rings have no record, counts every interface as used at its start.

**Test.** `InterfaceUsageTest.NewRingsDoNotMakeAnInterfaceUnused`.

**Cost.** An unused interface that is removed within 10 minutes of such a start is a loss until it returns or leaves the configuration.
