# posix-time-zone-ignored

Found by the clients tester, a model. With `TZ=JST-9`, search took local times for UTC and missed the call.

**Cause.** Abseil reads `TZ` only as a file name.

**Fix.** The rule becomes the footer of a zone file in memory, which Abseil loads. A first fix refused such a
`TZ`. A second used the zone `libc:localtime` of Abseil, which passed the reproducer but read local times in
`JST-9` too early.

**Test.** `test_posix_time_zone_equals_the_named_zone` in `tests/integration/test_clients.py`, and
`FollowsAPosixRuleInBothSeasons` in `tests/unit/client`.

**Cost.** None.
