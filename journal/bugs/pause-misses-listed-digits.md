# A pause ignores digits that `callcap dtmf` lists

**Found by** a tester (a model), on a live cluster.

**Symptom.** The card number was stored if the pause command had Ethernet padding, appended zeros, advancing or constant timestamps, redundancy or a payload type below 96, or if its INFO was repeated after a 407. `callcap dtmf` listed `1100` as `10` if the timestamp did not advance.

**Cause.** The pause had two decoders of its own, one for fragments and one for INFO, both narrower than the lister's. The INFO decoder also had one state for both parties. The lister identified an event by its timestamp and code alone.

**Fix.** The lister and the engine use `RtpDigitDecoder` and `InfoDigitDecoder`. A marker bit after the end packets starts another digit. The decoders also give the start of the digit in each packet, so that repeated and redundant packets of a card digit are erased after the resume command too. An event with a payload type from 64 to 95 and a marker bit looks like RTCP and kept its bytes; RTCP now needs a valid length to stay.

**Tests.** `PausePropertyTest` and `DtmfCallTest.MarkerBitSeparatesEqualDigitsWithOneTimestamp`.

**Cost.** One table lookup for each RTP packet.
