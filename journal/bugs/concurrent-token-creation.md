# concurrent-token-creation

Found by the clients tester, a model, by reading. Two concurrent `token create` of one name could both
succeed.

**Cause.** The name was checked only before the write.

**Fix.** It is checked again afterwards, and a request that sees another token revokes its own.

**Test.** `ConcurrentCreationsLeaveOneTokenOfAName` in `tests/unit/api`.

**Cost.** One more scan per creation. Both requests can fail.
