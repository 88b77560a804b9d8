# takeover-hides-one-way-audio

Found by the history tester, a model. After a relay's sniffer restarted without loss, 8 of 183 complete calls with an
audio fault lacked its finding. Two said that the audio passes the relay on its way to the relay's own address.

**Cause.** `get_uncounted_times` added a takeover's shorter version of a track to the node's own. The stored packets
then exceeded the counted ones, so the node's statistics were no evidence.

**Fix.** Only the longest version of a track counts, as in the dump. A node that is a hop's destination is not said to
pass it on.

**Test.** `TwoVersionsOfAStoredTrackDoNotHideAFault` and `AudioDoesNotPassTheNodeThatIsItsDestination` in
`tests/unit/findings`.

**Cost.** None.
