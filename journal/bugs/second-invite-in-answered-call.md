# A call that its answering node extended became two calls

Found by the signaling tester, a model.

**Symptom.** A node answers a call, and 40 s later extends it with the same Call-ID and From tag. `fetch` answered
`multiple_matches`, and the caller's dump lacked 900 of 5,800 packets.

**Cause.** Any new INVITE over 32 s after the answer started another call.

**Fix.** An INVITE from the host that answered belongs to the call in progress.

**Test.** The split case `second-invite-in-answered-call`.

**Cost.** None measured.
