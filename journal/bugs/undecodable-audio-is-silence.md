# undecodable-audio-is-silence

Found by the page tester, a model. After a change to GSM, the WAV was silent without a message, and lacked the PCMU too
if GSM was more frequent.

**Cause.** A stream record had only its most frequent codec.

**Fix.** Records list their other codecs. A hop is playable if any is supported, and the API, the command and the page
name the omitted ones.

**Test.** `DecodesTheLessFrequentCodecAndNamesTheOmittedOne` in `tests/unit/dump`, and
`test_hop_is_playable_through_its_less_frequent_codec`.

**Cost.** The field `StreamRecord.other_codecs`, which records of release 0.3.0 lack.
