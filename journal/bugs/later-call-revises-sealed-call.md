# A sealed call gained `ambiguous` gaps 7 minutes after its end

**Found by** a simulation sweep, seed 6015364. The destruction of a relay, to which the check attributed the new revision, was a coincidence.

**Cause.** One proxy missed the BYE, so the call stayed a candidate for withheld packets of its ports' next call, two minutes later. The manifest
ignored such gaps only if it had no other gap, and it had one for the proxy's outage.

**Fix.** If a node saw the end, and the call's media nodes then captured 30 s without a packet or gap of the call, later withheld packets give no gap.

**Test.** `ManifestTest.CallWithAnOutageGetsNoGapFromLaterCallsOfItsPorts`, and the plan `later_call_is_withheld_after_proxy_missed_bye`.

**Cost.** None measured.
