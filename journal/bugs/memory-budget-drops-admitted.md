# A relay that shed for its memory budget also dropped packets of admitted calls

**Found by** the sniffer tester, a model. At twice the budget, 540 of 612 admitted calls had `capture_overflow` gaps.

**Cause.** The engine drops media from 75% of its memory limit, but shedding began at 80% of the same limit.

**Fix.** The admission level now reaches 0 at 60% of that limit. The rest is for calls whose packets have yet to accumulate.

**Test.** `AdmissionTest.OverloadStaysBelowTheMemoryAtWhichTheEngineDropsMedia`.

**Cost.** A given `--memory-budget` admits 40% fewer calls. The default holds about 19,000 relayed G.711 calls.
