# documented-attribution-exceptions

- Found by a model that compared the manual of release 0.3.0 with the promises (P14).
- Trigger: A relay transcodes a stale sender into the port's next call, or a proxy's outage hides the stale sender's call. The
  manual called both undetectable.
- Effect: Foreign packets with no gap.
- Cause: Attribution took a stream with the right addresses for the call's, unless its bytes were a copy of another call's.
- Fix: A relay's output is matched to its input by numbering and timing, and is withheld while that or a hole in the proxy's
  watermarks leaves another candidate. The first reproducer now gives 0 foreign and 0 withheld packets, and the second 0 foreign
  and 2 withheld. The exceptions that remain have their pairs of equal captures in ../attribution-by-elimination.md,
  ../signaling-evidence.md and ../undecoded-traffic.md.
- Test: `TranscodedStaleSenderTest` and `MissingEvidenceTest.StaleSenderOfAHiddenCallDoesNotReplaceASilentParty`
- Cost: Classic pcap still has no place for a gap.
