# TURN over TLS or DTLS was missing with no gap

Found by the signaling fixer, a model.

**Symptom.** The media between such a client and its server was in no dump and no gap.

**Cause.** Only plain ChannelData and indications were recognized.

**Fix.** Application data on port 5349 counts as media of an unknown allocation, from a rate that an idle one does not reach. On
other ports it cannot be told from HTTPS.

**Test.** `test_encrypted_turn_gives_a_gap_if_it_has_media`, and `SendsUnreadableSignalingToTheUnmatchedRing`.

**Cost.** The hook copies those TLS records to the unmatched ring.
