# direct-media-false-no-audio

Found by the audio tester, a model, as a regression of `held-leg-hides-one-way-audio`. While a gateway held, the
caller talked directly to a third party, and the call got two `no_audio`.

**Cause.** A media node of any leg counted as being on the path in every talk period.

**Fix.** A period without any RTP is no evidence if a leg that joined in mid-call and has no media node connects its
parties.

**Test.** `LegWhoseMediaBypassesTheNodesIsNotSilent` in `tests/unit/findings`.

**Cost.** None.
