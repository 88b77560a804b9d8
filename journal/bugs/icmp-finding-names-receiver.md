# icmp-finding-names-receiver

Found by the connectors tester, a model. After rtpengine died, a finding said that relay1 sends the caller's audio to
relay1's own address.

**Cause.** `find_icmp_errors` named the first observer of the hop as its sender.

**Fix.** It names the hop's source if no node sent it. Likewise, a silent gateway is no longer said to see no RTP from
its own address.

**Test.** `NodeWithAClosedPortIsNotNamedAsTheSender` and `SilentGatewayWithoutARelayIsNamedAsTheSender` in
`tests/unit/findings`.

**Cost.** None.
