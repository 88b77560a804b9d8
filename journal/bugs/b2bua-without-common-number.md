# Legs without a common number were linked by their start time alone

Found by the signaling tester, a model.

**Symptom.** A B2BUA that rewrites both numbers, or the callee of an anonymous call, gave one dump per leg despite a unique
`icid`, `Session-ID`, `Cisco-Guid` or `X-CID`, if it routed for over 0.5 s or played an announcement first. Conversely, two
unrelated calls with a constant in such a header or in the From tag had one dump if they began within 0.5 s.

**Cause.** The decision was made at the INVITE, where both situations give the same packets.

**Fix.** It waits for later evidence: a B2BUA forwards the answer and the end, and a host with two calls does not. A first design
allowed 0.5 s for each, which merges two calls of equal length that start 0.3 s apart, so the window is 0.1 s and the order
counts. A leg of which nothing is forwarded, such as a failed attempt before an announcement, has the packets of an unrelated
call, and keeps its own dump with gaps.

**Test.** `test_forwarded_outcome_links_legs_without_a_common_number` and `test_constant_does_not_link_unrelated_calls` in
test_split_dialogs.py.

**Cost.** Such legs are two calls with gaps until the answer or the end, also where they were linked at once before. Each is
admitted separately until then.

**Replaced.** A forwarded outcome links nothing any more. Such legs need `link-header` or copied media (../link-evidence.md).
