# A call that returns from another address after its answer is split

- **Found by** the connectors tester, a model.
- **Symptom.** An outside server answers, and over 32 s later sends the call back from another address with the same Call-ID and From tag. There are two calls, and the first has no end.
- **Cause.** The INVITE restarts the leg, and a BYE no longer changes the previous call.
- **Not fixed.** At that INVITE, the packets equal those of a call without a BYE and a redial through another SBC, so joining the two risks foreign packets. The first call's later BYE
  could end it, but the index joins two uses of a LegId that overlap, which would merge concurrent calls with constant identifiers. Neither change was built.
- **Test.** `test_call_that_returns_from_another_address_has_one_dump` is the expected failure.

**Since [instances](../call-instances.md).** Within 40 s it is one call once the first dialog continues. After that, the two are related calls with gaps, and each has its packets and its end.
