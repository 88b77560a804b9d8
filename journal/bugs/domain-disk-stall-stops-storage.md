# Stalled disks in one large failure domain stopped all storage

- **Found by** the large-cluster tester, a model.
- **Symptom.** With the disks of one of three domains frozen, 208 of 208 calls were sealed without packets until the stall ended.
- **Cause.** A writer learned of failed holders one at a time, four per 15 s, and forgot each after 20 s. Every attempt drew another node of
  the stalled domain.
- **Fix.** After two consecutive failures in a domain, a writer avoids the domain for 20 to 60 s (`DomainBackoff`). That covers full disks too.
  A node whose chunk write has been pending for 10 s reports `store_failed`. An auditor that finds further unreachable successors audits
  their segments at once; it used to find 24 per audit interval.
- **Tests.** `tests/unit/store/stall_test.cpp`.
- **Cost.** While a domain is stalled, each writer loses about 1 s per minute on trying it, and opens two more segments. With three domains,
  segments are 1+1 for up to a minute after the fault, until repair adds the third copy.
