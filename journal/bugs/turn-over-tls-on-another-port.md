# TURN over TLS or DTLS on another port than 5349 was missing with no gap

Found by the signaling fixer, a model.

**Symptom.** A node runs a TURN server on port 443, or is the client of one. The media between client and server was in no dump and no gap.

**Cause.** Only the packets were evidence, and they look like HTTPS.

**Fix.** A `relay` candidate in SDP is evidence too. The manifest has a gap if the candidate's owner has only one side of the media, or if the node
that announced it has none. A first version gave that gap to rtpengine, which adds its own ports with this type, so the candidate must come from outside the cluster.
The fixes tester, a model, then got it from an unused candidate on a media server, so media must use the candidate's port
(`test_unused_turn_candidate_on_a_media_server_gives_no_gap`).

**Test.** `test_turn_server_without_its_client_side_has_a_gap` and `test_turn_client_without_media_has_a_gap`.

**Cost.** A node's call with its own `relay` candidate and no media at all has a gap instead of a `no_audio` finding.
