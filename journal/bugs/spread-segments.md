# `--spread-segments` did not protect every call from the loss of a site

**Found by** a tester of the unreleased work, a model. After `keep`, a call was stored in one site again, and some segments were never
spread. The reproducers were lost.

**Cause.** The copy of a kept block is written by the API node, with that node's option, into a segment that stays open for ten
minutes. The cause of the other case was not established.

**Fix.** The option was never released, and is removed with its code, metric and test.

**Cost.** Calls do not survive the destruction of their site, as in release 0.3.0.
