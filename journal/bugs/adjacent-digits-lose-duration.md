# adjacent-digits-lose-duration

Found by the audio tester, a model. Equal digits without a pause in their timestamps were listed with half their
duration, a regression of `transcoder-triples-dtmf`.

**Cause.** Their end packets counted as repetitions of the first digit's.

**Fix.** A later packet without the end bit starts a new event.

**Test.** `AdjacentEqualDigitsKeepTheirEndPackets` in `tests/unit/dump`.

**Cost.** None.
