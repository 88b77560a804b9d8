# RTCP on the default port was lost if the SDP named another

**Found by** the connectors tester, a model. A party ignored `a=rtcp` or `a=rtcp-mux` and reported with another SSRC than its RTP. The reports were missing
without a gap.

**Cause.** No binding had the port, and only an equal SSRC related received RTCP to RTP.

**Fix.** The report is withheld, and the call on the port below gets a gap if it announced another RTCP address. Binding the default port as well would
take it from a server that gives it to the next call.

**Still open.** The dump lacks these reports. A first fix attributed them if the ports were adjacent at both ends. The linking tester, a model, showed that
this took the early RTCP of a second call with `a=rtcp-mux` on the next ports, whose answer had not named them yet.

**Test.** `test_rtcp_with_its_own_ssrc_on_the_default_port`, whose cases without a gap are expected failures, and
`test_early_rtcp_stays_out_of_the_call_on_the_ports_below`.

**Cost.** Such early RTCP gives the call on the ports below a needless gap.

**A second form gave foreign packets.** If another call had announced that port, as its RTCP port on a shared RTP port or as its own port with `a=rtcp-mux`,
a report from the same host went to that call. The call on the port below is now a candidate there too, also while it has no RTP
(`test_rtcp_on_the_default_port_stays_out_of_the_call_that_announced_it`).
