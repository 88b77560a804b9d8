# audio-uses-second-node

Found by the clients tester, a model. Audio that a gateway captured and the network then lost was silence. A
call with audio only from the callee gave one channel, labelled as the caller's.

**Cause.** The writer always read a hop's receiver, and counted channels by hops.

**Fix.** The default selection reads the sender and has two channels. `--hop` still gives what arrived.

**Test.** `TakesAudioFromItsSenderAndKeepsALoneCalleeOnTheRight` in `tests/unit/dump`.

**Cost.** The file of a call with one stream is twice as large.
