# lookup-changes-final-dump

Found by a tester, a model, in three forms. After a waiting fetch, a final dump had the early media of the next call on its ports, or each SIP packet twice. An early manifest had the streams of the
previous call with its identifiers.

**Cause.** For a waiting client, a sniffer stored a copy of the call's last packets up to 5 s before their cut. The copy had its own code, lacked the bindings that arrived in between and the
identity changes, and could not be retracted. The previewed stream records were selected by LegId alone.

**Fix.** The copy is removed: a sniffer completes a call only after the regular cut ([decision](../early-seals-without-copies.md)). Previewed records are selected by the call's times, on the sniffer and in the index.

**Test.** `FinalDumpDoesNotDependOnLookups` (265 packets against 206 before the fix) and `RevisionHasNoStreamOfAnotherCallWithTheSameIdentifiers` in `tests/unit/node`.
The two reproducers with a waiting fetch now show no foreign or duplicate packet. They report a missed trigger, because they need an early seal within 4 s of the hang-up.

**Cost.** A waiting fetch takes as long as any other lookup: 4 to 10 s after the hang-up.
