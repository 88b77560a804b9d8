# A call that reused a Call-ID and From tag before the previous call's HEP copies exchanged packets with it

Found by the second signaling tester, a model.

**Symptom.** Copies are 20 s late, and two calls of 5 s have the same identifiers. The first dump had the second call's media, or the second had the first call's copies.

**Cause.** The index divides the uses of a LegId by capture time, and all copies of the first call follow the start of the second.

**Fix.** It depends on what the node captures on time.

- A proxy with a plain hop gives each INVITE copy to the call whose plain hop has its Via branch. Both dumps are exact.
- A controller tells the relay at once that an offer starts the next call.
- On a gateway, media that precedes the end of the previous call's copies is withheld, with a gap.
- If relay sessions or children of both calls have gone to one leg, both calls are shed. `callcap split` writes them without packets.

Exact dumps in the last two cases need the index to order records by send time. That was not built, because a slow clock would then move
media into the next call.

**Test.** `test_offer_before_the_copy_of_its_invite_starts_the_next_call`, whose expected failure is the shed case, and the two tests after it.

**Cost.** Calls that were mixed are now `not_captured`. With a wrong clock, [some still mix](hidden-hep-delay.md).

**Series.** Of random series of 4 to 8 such calls, 43 of 224 still mixed. Each INVITE is now compared with the setups of all earlier calls, not only the latest; see
[outages](../hep-outages.md) and `test_series_of_calls_with_one_call_id_has_no_foreign_packet`.
