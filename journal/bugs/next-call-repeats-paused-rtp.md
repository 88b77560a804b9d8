# next-call-repeats-paused-rtp

- Found by the simulation, on the unreleased 0.4.0 (seed 7018832).
- Trigger: Two calls send identical RTP between the same addresses, 6 s apart. The second one's first sequence number happens to
  continue the first one's.
- Effect: 4 foreign packets, and their silent loss. No fault is needed.
- Cause: After a pause of under 10 s, fitting numbering alone identified the sender.
- Fix: If another call obtained the addresses in the pause and the RTP clock did not run, both calls stay candidates.
- Test: `tests/simulation/plans/next_call_repeats_rtp_of_paused_stream.7018832.json`.
- Cost: The 4 packets are withheld.
