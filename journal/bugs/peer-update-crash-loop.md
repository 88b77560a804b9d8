# A chain of legs crashed a sniffer at every start

**Found by** the sniffer and capture testers, both models, as `peer-update-crash-loop` and `hourly-refresh-crash-loop`. After
130,000 INVITEs that each replaced the previous one, a gateway's refusal gave the proxy's sniffer SIGSEGV 12 times in a row. The
hourly refresh of a call with 60,000 legs did the same.

**Cause.** `shed_leg` and `record_media_activity` recursed through the links. And the only answer to repeated crashes was to skip
the rings, while the input was a peer update that its sender repeated, or state that was already logged.

**Fix.** Both use one loop over a list of legs. Crashes are also counted for each sender's updates, until 4 s after the first poll,
because a slow retry can arrive after the first batch. Six crashes at the live input start a new incarnation.

Updates are skipped one crash later than the rings. With equal limits, a packet that crashed the process also cost the calls
whose bindings shared its poll.

**Tests.** `AdmissionTest.RefusalReachesTheEndOfALongChainOfLegs`, `SnifferClusterTest.PeerUpdateThatCrashesEveryProcessIsSkipped`
and `SnifferClusterTest.StateThatCrashesEveryPollIsDiscarded`.

**Cost.** A skipped update gives its calls a gap. After a process that lived under 4 s, each poll writes one file per sender for 4 s.
