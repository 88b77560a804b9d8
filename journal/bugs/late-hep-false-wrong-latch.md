# Late HEP copies give a healthy call `wrong_latch` and `one_way_audio`

**Found by** a model that tested the fixes. Open. The finding calls the caller, who is behind NAT, a sender of another call. The dump is exact.

**Cause.** Unknown. It needs the copy of the caller's INVITE to follow a B2BUA's outgoing INVITE and its 183. No fix was attempted.

**Test.** `tests/data/split-cases/late-hep-false-wrong-latch`, an expected failure.
