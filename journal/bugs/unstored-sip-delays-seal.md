# A proxy that could not store delayed the seal of a call that had ended on it

**Found by** seed 3 of `difficult_calls.json` with `--sniffer-faults`, as `late_seal`.

**Cause.** The edge proxy lost its disk and missed the CANCEL, so the call's end was open. A second proxy, on which every leg had ended, then could not store. Its
unstored packets counted as possible progress of the call, for as long as its fault lasted.

**Fix.** A node that has no media of the call, and has published the end of all its legs, postpones no seal. Leg records need no store, so a further leg would be known.

**Test.** `test_promises_hold_for_seed[unstored_sip_of_an_ended_leg]`.
