# RTCP on the default port was lost if the SDP named another

**Found by** the connectors tester, a model. A party ignored `a=rtcp` or `a=rtcp-mux` and reported with another SSRC than its RTP. The reports were missing
without a gap.

**Cause.** No binding had the port, and only an equal SSRC related received RTCP to RTP.

**Fix.** The report belongs to the RTP one port below at both ends, if that call announced another RTCP address and no other call matches. If only the
local port is adjacent, the report is withheld with a gap. Binding the default port as well would take it from a server that gives it to the next call.

**Test.** `test_rtcp_with_its_own_ssrc_on_the_default_port`.

**Cost.** None known.
