# unlinked-leg-loses-unexcluded-audio

Found by a tester, a model, as a regression of [the fix for late links](late-link-stores-audio.md). With an excluding rule for any number, an unlinked leg lost all its audio if a possible parent had only a retention rule.

**Cause.** Any selector of a possible parent counted as doubt, and the filter did not say which rules exclude.

**Fix.** The filter has a second key for each excluding rule, and only that gives doubt. A number's key has its last seven digits, so a parent that shares those with such a rule still does.

**Test.** `PossibleParentWithOnlyARetentionRuleGivesNoDoubt`.

**Cost.** Up to twice the keys in the filter.
