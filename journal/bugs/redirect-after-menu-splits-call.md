# After a menu, a redirected or busy attempt was a separate call

Found by the clients tester, a model, before release 0.4.0.

**Symptom.** A B2BUA answers an anonymous call, and later calls an extension with its `icid`, which redirects. That attempt had its own dump, and both had gaps.

**Cause.** The fix of [redirect-splits-b2bua](redirect-splits-b2bua.md) required the attempt to begin within 0.5 s of the caller's INVITE.

**Fix.** That condition is removed. The attempt has the generated value and a number of a linked leg, which began with it or right after its end.

**Test.** `test_abandoned_attempt_after_a_menu_joins_the_call`.

**Cost.** None measured.

**Replaced.** A forwarded outcome links nothing any more. Such legs need `link-header` or copied media (../link-evidence.md).
