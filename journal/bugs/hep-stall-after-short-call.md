# A stall of HEP after a short call gave the next call's media to it

Found by the review tester, a model.

**Symptom.** HEP copies stall for 3 s. Meanwhile a call with 2 s of early media is rejected, and the next call gets its port. In
`reinvite/` the first call has a late re-INVITE, and in `rtcp/` both have RTCP. All RTP or RTCP of the second call was in the
first call's dump.

**Cause.** Only RTP that began over 3 s after the binding waited for late copies.

**Fix.** Any stream waits if an RTP stream of the binding has stopped before it.

**Test.** The split case `hep-stall-after-short-call`.

**Cost.** Such streams stay in memory for up to 30 s.
