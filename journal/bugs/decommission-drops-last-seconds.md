# Calls that had ended before a decommission lacked their last seconds

**Found by** the operator tester, a model, in a single run. The calls had a gap.

**Cause.** The cluster refused the running sniffer's records, and its mirror did not publish the log while the sniffer answered.

**Fix.** A mirror takes over the log of a decommissioned owner.

**Test.** `LostStateTest.MirrorPublishesTheLastCallsOfADecommissionedSnifferThatKeepsRunning`.

**Cost.** None.
