# simultaneous-callees-overwritten

Found by the page tester, a model. In a three-way call, a silent listener erased the speaking callee from the WAV.

**Cause.** All hops of a channel wrote to the same samples.

**Fix.** Hops with different senders and SSRCs that reach one node or address are mixed. Other hops can be copies, so
they still replace each other.

**Test.** `MixesSimultaneousCallees` in `tests/unit/dump`.

**Cost.** A few seconds of samples for each simultaneous sender.
