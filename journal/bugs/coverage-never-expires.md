# Coverage rows never expired

**Found by** a model that reviewed release 0.3.0.

**Cause.** They were in no expiry queue, because kept calls need them.

**Fix.** A replica removes the days that no retained or kept leg needs.

**Test.** `ClientTest.CoverageExpiresUnlessAKeptCallNeedsIt`.

**Cost.** A daily read of the kept rows.
