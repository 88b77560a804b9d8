# restart-misses-pause

Found by a tester, a model. A pause header that arrived during a restart of 2 s was ignored in 4 of 6 calls, and the card number was stored. Calls with a DTMF rule stayed paused after a restart.

**Cause.** Until an index node answered, the new process gave the engine an empty, stale filter in place of the restored one. The engine then read no command in the rings' backlog.

**Fix.** An empty, stale filter only marks the engine's filter as stale.

**Test.** `RestartedNodeReadsCommandsBeforeItHasTheRulesAgain`.

**Cost.** None known.
