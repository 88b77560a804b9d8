# SDP without `c=`, or with bare carriage returns, lost media without a gap

**Found by** the connectors tester, a model.

**Cause.** The parser ended lines only at a line feed. A section without a `c=` line looked like a hold with the address 0.0.0.0.

**Fix.** A carriage return ends a line. An enabled section without `c=` or ICE gives an `unreadable_sdp` gap. The `o=` line is no
substitute, because it often names a signaling host, whose port can be another call's.

**Test.** `test_malformed_sdp`.

**Cost.** None known.
