# reused-relay-call-id

Found by a tester, a model, with OpenSIPS's b2b_logic. It names a relay session by a hash bucket and two constant tags. A call got the relay control of later calls, and those lost their media.

**Cause.** Only an offer without a callee tag could begin a session. A session that followed a `delete` also kept the link of the previous one, on the controller, the relay and in the index.

**Fix.** The controller restarts a session that it opened for a call with another Call-ID, at the next offer after its deletion or that call's end. The relay starts a fragment at each offer that can begin a
session, and drops a link that is older than the call which the controller reports. The index separates linked sessions, whose own links join them again if they are of one call. The `delete` is dated
before the scope of the next session.

**Test.** The recording `opensips-reused-relay-call-id`, and `test_split_relay_reuse.py`: pauses of 20 ms to 2 minutes, one or two tags, rejected calls, and sessions that are never deleted.

A second tester found that a failed attempt's leg was removed before its session, and two more forms:

| Form | Cause | Fix |
|---|---|---|
| The next call begins within 200 ms of a rejected one, which gets its relay control | The index and the relay allowed for two clocks, although the controller's links and sessions have one | They compare those times exactly, and divide the sessions halfway between |
| A failover's offer on a session that is not deleted begins a call of its own | The index separated the session, and the controller had linked its leg already | The controller publishes a link for each new session |

The tester's generator failed on 11 of 120 seeds before, and on none of 200 after, counting the seeds with `X-CID`. A relay whose clock is off by over half the interval between two such calls can still confuse them.

**Cost.** A failover's second session has its own fragment.
