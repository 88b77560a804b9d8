# A short reboot seals the held calls of a sniffer

**Found by** the storage tester, a model. 7 of 8 held calls were `sealed` with `capture_lost` and gaps while they continued, and 5 of them still sent RTCP.

**Cause.** The outage may have hidden the BYE. Later RTCP is withheld, because the restarted node cannot prove its call, and so it does not disprove that end.

**No fix is possible** for a silent call. In one execution its BYE passes during the outage, and in another it stays on hold. The captures are equal 60 s later,
when the first needs `sealed` and the second `not_yet_sealed`.

**Not attempted** for a call with RTCP. Withheld reports could postpone the seal, but they can also be those of the ports' next call, which has
[delayed seals](missed-end-delays-seal.md) before. A fix would have to compare their SSRC with the call's.

**Result.** The seal is [unconfirmed](../unconfirmed-seals.md), and the call's next attributed packet or change of state revokes it.

**Test.** `SealRevocationTest.HeldCallThatARebootSealedIsUnsealedWhenItResumes`.
