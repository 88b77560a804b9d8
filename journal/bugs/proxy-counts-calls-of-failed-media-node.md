# A proxy counted the calls of a failed media node for 4 hours

**Found by** the storage tester, a model. A gateway failed with 10 calls. 90 s later, its proxy with `--max-concurrent-calls 10` shed 5 of 5 calls.

**Cause.** Only a report of the media node ended the count of a call without a BYE.

**Fix.** A media node repeats its report every 30 s while the media runs. A node that expects media elsewhere takes 60 s without a report
for a stop. That also covers a media node that returns without its state, and a report that was dropped.

**Test.** `AdmissionTest.NodeWithoutMediaStopsCountingACallWhoseMediaNodeIsSilent`.

**Cost.** One peer item per leg and peer every 30 s. A proxy that is cut off from a media node, or whose media node runs release 0.3.0,
counts too few calls.
