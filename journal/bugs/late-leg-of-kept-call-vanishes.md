# late-leg-of-kept-call-vanishes

Found by the store tester, a model. In 0.3.0, a leg that joined a kept call later expired without a gap.

**Cause.** Only the legs known at `keep` were exempt.

**Fix.** The sealer keeps late legs and copies their blocks.

**Test.** `KeepsALegThatIsLinkedLate` in `tests/unit/index`.

**Cost.** Background copies. Speed was not measured.
