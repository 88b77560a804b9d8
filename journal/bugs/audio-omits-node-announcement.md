# audio-omits-node-announcement

Found by the clients tester, a model. A node's own prompt was silence in the WAV file.

**Cause.** A hop was skipped for the whole call if its sender received audio at any time, or if any hop had a
preferred codec.

**Fix.** Hops are selected per time range: a hop is skipped only while a preferred one runs.

**Test.** `HasANodesOwnAudioBeforeAndAfterTheRelayedStream` and `G711PromptDoesNotHideAPartyWithAnotherCodec`
in `tests/unit/dump`.

**Cost.** A call with a G.711 prompt and G.729 speech now needs the G.729 library, instead of giving only the
prompt.
