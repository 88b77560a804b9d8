# A B2BUA's next callee is a second call if one proxy carries both sides

**Found by** a tester of the fixes, a model. [transparent-b2bua-bye](transparent-b2bua-bye.md) is incomplete. The route is caller,
proxy, B2BUA, the same proxy, callee, with one Call-ID and From tag. The callee sends BYE, and the B2BUA calls another. There are two dumps
and no gap, if the caller was still unanswered or had the first callee's To tag.

**Cause**, by reading. `find_sides` needs the B2BUA to be an end of the first BYE's hop, which here is between the callee and the proxy.
`time_out_attempts` likewise takes the proxy for the server. The proxy's leg ends, and its next INVITE counts as a reuse of the identifiers.
No fix was attempted.

**Test.** `test_next_callee_through_the_callers_proxy_has_one_dump`, an expected failure. With a Call-ID per leg, it passes.

**Later fix.** Fixed. Each attempt has the side of its user agent's Via, so a BYE on any hop ends one side. The test is in `test_split_proxied_b2bua.py`.
