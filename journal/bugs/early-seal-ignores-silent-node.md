# early-seal-ignores-silent-node

Found by a tester, a model. A load balancer offered a call to a full gateway, whose sniffer was paused, and then to another. The call was sealed early and fetched, without a possible gap. When the
first gateway published its refusal, the call became `not_captured` for good.

**Cause.** An early seal waited only for the nodes that the call names, and a node counts as an outage only after 15 s of silence. A refusal was overruled only by a final seal.

**Fix.** An early seal waits until every sniffer that can have SIP has published the call's end, or is a possible gap. After any seal, a refusal gives a `shed` gap.

**Test.** `SilentNodeThatTheCallDoesNotNameIsAPossibleGap` and `LateRefusalGivesAGapAndLeavesTheCallSealed` in `tests/unit/node`.

**Cost.** The lookup that seals a call reads the coverage of all sniffers. Early seals wait up to 15 s after a SIP node falls silent.
