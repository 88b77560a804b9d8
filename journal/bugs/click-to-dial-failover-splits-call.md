# Legs that named a rejected first leg were not in its call

Found by the clients fixer, a model.

**Symptom.** A click-to-dial server's first INVITE gets 503, and its next legs have that Call-ID in `X-CID`. Each had its own dump.

**Cause.** Only a leg in progress could be a parent. Making the failed leg the parent gave the answered call the status 503, and was undone.

**Fix.** The next leg becomes the parent of the failed one, and answers to its Call-ID from then on. If that Call-ID has had another use, the legs stay separate with gaps. A first version required the next leg within 0.5 s, which split a slower failover. The name is a reference, so it counts for as long as the node has the leg.

**Test.** `test_legs_that_name_a_rejected_first_leg_are_one_call` in test_split_dialogs.py.

**Cost.** 8 bytes for each leg.
