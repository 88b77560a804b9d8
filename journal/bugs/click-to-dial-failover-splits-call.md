# Legs that named a rejected first leg were not in its call

Found by the clients fixer, a model.

**Symptom.** A click-to-dial server's first INVITE gets 503, and its next legs have that Call-ID in `X-CID`. Each had its own
dump, with no gap.

**Cause.** Only a leg in progress could be a parent.

**Fix.** Partial: all those legs now have gaps. Linking them gave the complete dump, but the answered call then had the status
503, because the manifest, search and findings read the root leg. That attempt was undone.

**Test.** `test_legs_that_name_a_rejected_first_leg_have_gaps` in test_split_dialogs.py, and the expected failure after it.

**Cost.** None measured.
