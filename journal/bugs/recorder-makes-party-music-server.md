# With a recorder, a party that heard nothing counted as a music server

**Found by** the clients tester, a model. A recorded click-to-dial call with a silent party had no finding. It was a regression of
`music-server-false-one-way`.

**Cause.** A recording leg's `sendonly` counted as a hold that lasts for the whole call.

**Fix.** `is_music_leg` ignores the holds of recording legs.

**Test.** `OneWayRecordingLegDoesNotMakeAPartyAMusicServer` in `tests/unit/findings`.

**Cost.** None.
