# An announcement of a B2BUA that keeps the Call-ID gave `one_way_audio`

**Found by** the connectors tester, a model. The callee hung up, and the B2BUA played the caller an announcement. A menu before the callee's
answer gave the same finding, and an announcement after a real fault hid it.

**Cause.** Both sides were one leg, and only a B2BUA between two legs could be the caller's endpoint. The announcement also counted as a fork that
had won against the callee before it.

**Fix.** An attempt records a BYE that precedes the end of its leg. Audio need not be forwarded while no answered attempt to a callee is in
progress. Deciding that for each address hid a real fault at a proxy with two addresses (`rtpengine-port-of-deleted-session`).
A node's output is no fork of an input that has ended.

**Test.** `test_announcement_of_a_b2bua_that_keeps_the_call_id`.

**Cost.** One field in `Attempt`, and in the checkpoint.
