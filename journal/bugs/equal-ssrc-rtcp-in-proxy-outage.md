# equal-ssrc-rtcp-in-proxy-outage

- Found by the simulation, on the unreleased 0.4.0 (seed 8007743).
- Trigger: While all proxies' sniffers are down, a host's next call gets the same relay port and uses the same SSRC. It sends only
  RTCP, from another port.
- Effect: 7 foreign packets, and their silent loss.
- Cause: The host and the SSRC identified the sender of RTCP after its RTP had stopped.
- Fix: The RTCP must also come from that RTP's ports or announced RTCP port, or have begun while it ran. Otherwise it waits for
  the missing bindings.
- Test: `tests/simulation/plans/next_call_reports_with_equal_ssrc_in_proxy_outage.8007743.json`.
- Cost: none in that seed.
