# A call that ended before its HEP copies arrived became two calls

Found by the signaling fixer, a model.

**Symptom.** One hop of a B2BUA uses TLS, its copies are 20 s late, and the call lasts 5 s. Each leg had its own dump, with no
gap.

**Cause.** An ended leg lost its link keys after 0.5 s.

**Fix.** They move to a second index, which only HEP copies search.

**Test.** `test_call_that_ends_before_its_copies_arrive_is_linked` in test_split_late_hep.py.

**Cost.** The link keys of an ended leg stay in memory for its last 40 s, except on a proxy.
