# held-music-mixed-into-party

Found by the audio tester, a model. The music of a held party, which nobody heard, was mixed into the channel of the
party that talked meanwhile.

**Cause.** All senders that reach one node counted as inputs of a mixer.

**Fix.** A hop on hold gives way to one that is not, while other legs have the conversation.

**Test.** `MusicOfAHeldPartyIsNotMixedIntoItsSuccessor` in `tests/unit/dump`.

**Cost.** None. `--hop` still gives the music.
