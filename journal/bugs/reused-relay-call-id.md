# reused-relay-call-id

Found by a tester, a model, with OpenSIPS's b2b_logic. It names a relay session by a hash bucket and two constant tags. A call got the relay control of later calls, and those lost their media.

**Cause.** Only an offer without a callee tag could begin a session. A session that followed a `delete` also kept the link of the previous one, on the controller, the relay and in the index.

**Fix.** The controller restarts a session that it opened for a call with another Call-ID, at the next offer after its deletion or that call's end. The relay starts a fragment at each offer that can begin a
session, and drops a link that is older than the call which the controller reports. The index separates linked sessions, whose own links join them again if they are of one call. The `delete` is dated
before the scope of the next session.

**Test.** The recording `opensips-reused-relay-call-id`, and `test_split_relay_reuse.py`: pauses of 20 ms to 2 minutes, one or two tags, rejected calls, and sessions that are never deleted.

A second tester found that a failed attempt's leg was removed before its session, which is fixed, and that a next call within 100 ms of a rejected one's start is still confused with it.

**Cost.** A failover's second session has its own fragment.
