# click-to-dial-loses-a-party

Found by the page tester, a model. When an SBC originated both legs, one party was missing from the WAV, a digit was
listed twice, and one-way audio had no finding.

**Cause.** A stream's sender is a role in one leg, and was used as the role in the call. Both parties were callees.

**Fix.** `is_reversed_leg` finds the legs whose caller is on the call's callee side. A stream record names the leg whose
SDP describes it, because a relay's copy is stored under its source's leg.

**Test.** `ClickToDialHasOneDirectionForEachParty` in `tests/unit/findings`.

**Cost.** The field `StreamRecord.sdp_leg`, and 16 bytes of memory per stream range. In records of release 0.3.0, a
copy's direction comes from its SSRC.
