# The engine emitted a withheld packet twice (U1)

Found by `engine_fuzzer` with seed 1, in CI.

**Symptom.** The output had an input frame twice: in a withheld fragment, and in its owner's fragment.

**Cause.** `DeferredTracks` stored a contested track as withheld after 5 s, kept it in memory, and emitted it again when its owner
became known. The copy under the stream's id could then still be fetched through another candidate.

**Fix.** A packet is emitted once. Storing a track frees its memory, and its owner claims the stored copy. A track with several
ranges is stored as one part per range. The early store existed to survive a restart, which the checkpoint now provides.

**Test.** `test_fuzzer_finds_no_fault[engine_fuzzer]`, with its seed, run count and checks unchanged. Its input is in `tests/data/fuzz`.

**Cost.** `fetch --withheld` has contested packets 25 s after their slice instead of 5 s, which is still before the seal.
