# A proxy counted calls without a BYE for 4 hours

**Found by** the sniffer tester, a model. With `--max-concurrent-calls 10`, ten sealed calls without a BYE made the proxy shed 5 of 5
later calls.

**Cause.** A leg stopped counting only after its own node had seen its media stop, and a proxy sees none.

**Fix.** A media node reports when the media of a leg in progress stops or resumes. The report follows the call's legs and nodes. It has
a time, so that two reports cannot circle for ever.

**Test.** `AdmissionTest.NodeWithoutMediaCountsACallOnlyWhileItsMediaRuns`.

**Cost.** One peer item for each stop and resumption. A call whose media no node ever captures still counts until its timeout.
