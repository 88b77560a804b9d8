# slow-reader-disconnected

Found by the clients tester, a model. A client that read continuously at less than about 45 kB/s was
disconnected.

**Cause.** The write timeout waited for POLLOUT, which needs a third of the send buffer to be free.

**Fix.** The timeout restarts if the peer has acknowledged bytes.

**Test.** `WriteContinuesWhileThePeerReadsSlowly` in `tests/unit/api`.

**Cost.** A slow reader holds its download slot for longer.

**Again on Linux 7.3.** `callcap fetch -o -` into a reader of 16 kB/s still failed. Probably its receive buffer had grown so large that the kernel opened no window for 30 s; that was not traced.
A pager that pauses does the same on any kernel. The client now repeats a download for as long as each attempt advances, also on its only node. The test is `ResumesFromItsOnlyNodeWhileEachAttemptAdvances`.
