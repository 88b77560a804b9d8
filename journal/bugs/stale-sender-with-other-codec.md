# stale-sender-with-other-codec

- Found by the simulation, on the unreleased 0.4.0 (seeds 8009737 and 8019823).
- Trigger: A relay outside the cluster forwards a stale AMR sender beside the next call's G.711.
- Effect: 6 and 98 foreign packets, and their silent loss. No fault is needed.
- Cause: The rule for two audio streams from one outside port applied only to payload types of the next call's SDP.
- Fix: A payload type that is in no SDP of the call counts as audio. See also `keepalive-withholds-audio`.
- Test: The plans of both seeds in `tests/simulation/plans`.
- Cost: Such a stream is withheld if it lasts under 10 s: 6 and 270 observations in these seeds.
