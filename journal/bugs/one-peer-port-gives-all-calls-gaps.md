# one-peer-port-gives-all-calls-gaps

Found by a tester, a model. 2,200 calls with one remote media port and rtcp-mux made a node drop admitted calls' packets. All its calls got a `capture_overflow` gap, and nothing was shed.

**Cause.** Each call has four streams on that port, whose limit is 8,192. `admit_media` reports that limit as a loss of the whole node, and admission does not see it.

**Open.** No fix was tried.
