# transcoder-triples-dtmf

Found by the connectors tester, a model. While rtpengine transcoded, each digit was listed three times.

**Cause.** rtpengine 10.5 advances the timestamp of each repeated end packet, and a timestamp identified an event.

**Fix.** An equal end packet without a marker, whose timestamp is within the duration of the previous one, belongs to
that event.

**Test.** `RepeatedEndPacketsWithNewTimestampsAreOneEvent` in `tests/unit/dump`.

**Cost.** None.
