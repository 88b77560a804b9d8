# A deletion erased the next call if its HEP copies were late

**Found by** the last tester, a model. A call was deleted. The next call with its Call-ID and From tag had HEP copies that were 28
s late, and lost its outgoing leg and all its audio for good.

**Cause.** There were three. The outgoing leg was [linked to the previous call](hep-stall-gives-leg-to-previous-call.md). A
tombstone hid every record up to the capture time of the INVITE's copy. And the [erasure of late records](late-leg-not-erased.md)
assumed that an INVITE is published no later than the traffic that it causes.

**Fix.** A tombstone stops hiding at the time at which the INVITE was sent, but not before the deleted call's last evidence.
Erasure waits 37 s longer, which covers a late copy and a retransmission.

**Test.** `LateLegDeletionTest.RecordOfALaterCallWithALateHepCopyIsNotErased`.

**Cost.** The late records of a deleted call stay on disk 36 s longer.
