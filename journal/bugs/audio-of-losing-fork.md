# audio-of-losing-fork

Found by a model that read the WAV writer. A fork that lost and kept sending overwrote the callee's audio.

**Cause.** All first hops of a direction were written to one channel.

**Fix.** The other forks are heard only while the conversation's hops are not running.

**Test.** `ForkThatLostDoesNotOverwriteTheCallee` in `tests/unit/dump`.

**Cost.** None.
