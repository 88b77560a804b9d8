# Media that outlasted its call moved to a standby that was down, with no gap

**Found by** the history tester, a model. 945 packets of 6 calls were missing, and those calls had no gap.

**Cause.** The old owner reported such a sender only for a new owner or a running one. This standby was already an owner, and
the index gave a standby no gap after a call's observed end.

**Fix.** Nothing signals the end of such a sender, so the old owner cannot tell a move from a stop. A standby's outage after the sender's
last captured packet is now a gap.

**Test.** `ManifestTest.MediaThatOutlastsItsCallMayContinueOnAStandbyThatIsDown`.

**Cost.** While a standby is down, each call whose media outlasts its end by over 0.2 s has a gap on it after that end.
