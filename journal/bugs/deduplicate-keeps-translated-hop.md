# deduplicate-keeps-translated-hop

Found by the clients tester, a model, by reading. `deduplicate` kept both observations of an RTP packet on a
hop with NAT.

**Cause.** Observations were compared by their own addresses.

**Fix.** The receiver's addresses are mapped to those of the hop in the media path (`HopFinder`). Signaling
has no such path, so both of its forms stay.

**Test.** `DeduplicationKeepsOneObservationOfAHopWithANat` in `tests/unit/dump`.

**Cost.** One lookup per packet of a deduplicated dump.
