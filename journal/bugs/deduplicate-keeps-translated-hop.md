# deduplicate-keeps-translated-hop

Found by the clients tester, a model, by reading. `deduplicate` kept both observations of an RTP packet on a
hop with NAT.

**Cause.** Observations were compared by their own addresses.

**Fix.** The receiver's addresses are mapped to those of the hop in the media path (`HopFinder`). Other packets have no
such path, so each one that a node receives is matched with at most one that another node has sent with the same content
and one equal port.

**Test.** `DeduplicationKeepsOneObservationOfAHopWithANat` and
`DeduplicationKeepsEachTransmissionOfAMessageThroughANatOnce` in `tests/unit/dump`.

**Cost.** Up to two lookups per packet of a deduplicated dump. A host without a sniffer that forwards a packet unchanged
counts as a NAT.
