# blocked-caller-blames-relay

Found by the connectors tester, a model. A firewall blocked a caller's DTLS, so neither party heard anything. The only
finding was `one_way_audio` on the healthy hop from the relay to the gateway.

**Cause.** Only RTP on both its sides showed that a node is a relay. Without any on the caller's side, it counted as
the caller.

**Fix.** A node that receives a relay command with SDP sets `is_from_relay` in its records. Audio that ends there is
`media_not_forwarded`, and the silent party's address comes from its DTLS, STUN or RTCP.

**Test.** `RelayThatExchangesNoRtpWithTheCallerIsNotItsEndpoint`, `OnlyTheReceiverOfARelayCommandIsARelay` and
`LegListsTheNodesWithARelaySession` in `tests/unit`.

**Cost.** Three bytes in one record per relay session. Calls that release 0.3.0 captured keep the old finding.
