# shed-call-taken-for-transcoded-copy

- Found by the simulation, on the unreleased 0.4.0 (seed 6018708).
- Trigger: Two calls on a relay send identical RTP headers, and a filter hides the input of the shed one.
- Effect: 102 foreign packets.
- Cause: The shed call's output counted as the transcoded copy of the other call's input, because its timestamp looked random.
- Fix: An equal SSRC shows fixed numbering too, so the output is ambiguous.
- Test: `tests/simulation/plans/shed_call_has_numbering_of_other_session.6018708.json`.
- Cost: none in that seed.
