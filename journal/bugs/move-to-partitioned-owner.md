# An address moved to a node that was cut off, and that node's media was lost

- **Found by** the fixer of the sniffer, a model, as a variant of [move-in-long-proxy-partition](move-in-long-proxy-partition.md).
- **Symptom.** All 4,000 packets on the new owner were missing, in a gap.
- **Cause.** The proxy removed the call's bindings 30 s after its end, before the new owner's claim arrived.
- **Fix.** It keeps them for 5 minutes if their address was released and had no new owner 10 s later.
- **Test.** `AddressOwnership.PartitionedNewOwnerKeepsTheMediaOfAReleasedAddress`.
- **Cost.** Such calls stay in the proxy's leg table that long, while it is under half full.
- **Still open.** A failed owner releases nothing, so the proxy has no sign of the move. It would have to keep every call while any sniffer is unreachable,
  which at 1,500 calls per second is 450,000 calls. `PartitionedNewOwnerKeepsTheMediaOfAFailedOwner` is the expected failure.
