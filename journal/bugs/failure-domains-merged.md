# Segments did not survive one failure domain after domains were merged

- **Found by** the operator tester, a model.
- **Symptom.** Nine store nodes were regrouped into three racks. Status was healthy, and the loss of one rack made 18 of 43 calls unreadable.
- **Cause.** The audit never compared a domain's number of chunks with the parity count. Moving chunks cannot help: 6+2 does not fit three domains.
- **Fix.** The excess chunks are copied to other domains and listed in `Segment.copies`, which readers use too. Status reports a problem from the
  change of a domain until the copies exist. Encoding the segment again was rejected, because the index holds positions within its stripes.
- **Tests.** `tests/unit/store/failure_domain_test.cpp`.
- **Cost.** Disk space until those segments expire: 10 chunks for 6+2 in three domains, and 34 for 18+2.
