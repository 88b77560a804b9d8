# After one HEP stall, every later call with that Call-ID and From tag was shed

Found by a tester of the fixes, a model. A regression of [the fix for overlapping copies](late-hep-reused-call-id.md).

**Symptom.** A device with constant identifiers called every 12 s. After one stall of 14 s, 16 of 16 later calls were `not_captured`, although their copies were punctual.

**Cause.** `LateCopies` kept the largest delay of an overlap, and each shed call renewed it.

**Fix.** Only the part of the delay that the HEP timestamps did not show applies to later INVITEs. One that was sent after the previous call's last copy and
last setup is not shed. That part is dropped too after two consecutive calls whose copies coincide with their relay commands or outgoing INVITEs.

The repair exposed a second bug: `SliceCutter` dropped, without a gap, the first signaling of a call that started in the slice in which the previous call with its LegId was shed.

Three attempts mixed more calls in random scenarios: replacing the largest delay with the current one, ignoring the relay sessions before the previous call's SIP, and
taking a single coincidence for proof of punctual copies.

**Test.** `test_shedding_ends_after_a_stall`. Its stall of 23.5 s covers the second bug.

**Cost.** One more field for each attempt. While copies stay later than the pause between the calls, or a slow clock makes them appear so, shedding can continue.

[Outages of a sender](../hep-outages.md) have since replaced the estimate that this fix used.
