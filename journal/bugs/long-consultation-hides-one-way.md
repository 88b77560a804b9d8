# long-consultation-hides-one-way

Found by the audio tester, a model, as a regression of `click-to-dial-transfer-mixes-parties`. If a consultation
lasted longer than the transferred call, that call had both parties in one direction and no finding.

**Cause.** A leg took its side from the party that it was bridged to for longer.

**Fix.** If it is bridged to each side in turn, the last one decides.

**Test.** `TargetIsTheCalleeOfAShorterTransferredCall` in `tests/unit/findings`.

**Cost.** A hop has one direction, so the two parties of a consultation share a channel, and silence in it has no
finding. `ReportsATargetThatIsSilentOnlyDuringTheConsultation` is an expected failure.
