# false-and-missed-findings

Found by the models that reviewed release 0.3.0. Healthy calls had audio findings on mirror ports, tunnels and
loopback, with echoed RTP, BUNDLE or an ICMP redirect, and when callcap withheld a stream. Renumbered streams
had up to 40% loss. Audio that stopped in mid-call had no finding, and G.711 without `rtpmap` did not play.

**Cause.** The rules were written against generated calls, in which each node is an end of its hops and each
stream is continuous.

**Fix.** Each kind has its own rule. `journal/findings.md` has the evidence and the alternatives.

**Test.** `tests/integration/test_audio_findings.py`, `tests/unit/findings`, and the expected findings of
`tests/data/split-cases`.

**Cost.** The limits in `docs/findings.md`.
