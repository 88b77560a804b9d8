# slow-reader-disconnected

Found by the clients tester, a model. A client that read continuously at less than about 45 kB/s was
disconnected.

**Cause.** The write timeout waited for POLLOUT, which needs a third of the send buffer to be free.

**Fix.** The timeout restarts if the peer has acknowledged bytes.

**Test.** `WriteContinuesWhileThePeerReadsSlowly` in `tests/unit/api`.

**Cost.** A slow reader holds its download slot for longer.
