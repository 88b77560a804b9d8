# Late HEP copies give a healthy call `wrong_latch` and `one_way_audio`

**Found by** a model that tested the fixes. The finding called the caller, who is behind NAT, a sender of another call. The dump was exact.

**Cause.** The relay attributed the two directions to two legs of the B2BUA before it knew of their link, and so took them for two calls.

**Fix.** The manifest has all legs. It drops a `wrong_latch` event whose supposedly foreign sender has a stream in the call, as it
already did for `foreign_stream`.

**Test.** `tests/data/split-cases/late-hep-false-wrong-latch`.

**Cost.** None.
