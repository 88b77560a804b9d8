# Erasure of withheld packets

**Problem.** `delete` erased every withheld range of which the call was a candidate. While a proxy is silent, the previous call on a port is the only known candidate for
the streams of the next calls, so those lost their audio ([the check that found it](first-promise-check.md#bugs)). The index could not do better: a call's row names its streams,
but a stream's row named no call.

| Option | Result |
|---|---|
| Erase only what the deleted call has claimed | Rejected. A stream that is never attributed stays until it expires, and a claim names a whole slice, which can have another call's range |
| Erase if no other call has a gap for the range | Rejected. The next call is not yet known, so it has no gap |
| Wait 4 hours, until no claim is possible | Only the fallback. It cannot find the other candidates |
| The sniffer publishes the possible owners in the stream's row, and says when they are final | Chosen |

A range is erased once a deleted call is or was a possible owner, the list is final, and all its calls are deleted. Each range of a slice with several has its own record time, so a tombstone can
erase it alone. A sniffer that loses its state, and a takeover, publish no final list. The provisional one then counts once the node's coverage is 4 hours later, or the node is decommissioned.
Release 0.4.0 wrote no lists, so its ranges are erased with any candidate, as before, but only after that time.

**Who acts.** A tombstone names the streams of the gaps that it erases, so an interrupted or replayed deletion loses no reference. The replicas check the rows with such a tombstone or
with a list 70 s after their last write, which exceeds the deadline of a deletion that has read the call before that write. The deleting node tries once at once.
Following these references in the ordinary lookup was rejected: the calls of one port form a chain, which a lookup would read to its end.

**Cost.** One record of about 60 bytes per withheld range and slice, and one more while its verdict is provisional. Each replica reads the row of such a stream and of its candidates
at most once in 70 s, or in 30 s while a deletion waits. None of this was timed.

**Tests.** `WithheldTest` for the index, `WithheldPackets` for the sniffer's lists, and `tests/audit/local/scenarios/deletion_during_proxy_outage.json`.
