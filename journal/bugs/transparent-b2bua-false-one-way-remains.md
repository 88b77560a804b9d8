# A B2BUA that keeps the Call-ID still gets false audio findings

**Found by** a tester of the fixes, a model. Fixed. [transparent-b2bua-false-one-way](transparent-b2bua-false-one-way.md) is incomplete.
A healthy call gets `one_way_audio` and `media_not_forwarded` for:

1. a menu or announcement, if the callee's side returns to the host that sent the call;
2. an announcement after the BYE of a callee behind a proxy with a sniffer;
3. a prompt to the callee after the caller's BYE.

**Cause**, by reading `find_unbridged_attempt_times`. It counts a callee's attempt only if its destination sent no INVITE (1), and only
looks for times at which the caller is alone (3).

**Fix.** The attempts form a tree, in which each continues the latest one that reached its sender. The call is bridged while a path of answered attempts without a BYE
leads from the caller to a leaf. That one rule covers all three cases.

**Test.** `test_announcement_after_a_bye_has_no_finding`.
