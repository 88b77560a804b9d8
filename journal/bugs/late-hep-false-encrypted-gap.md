# A late HEP copy left an `encrypted` gap on a complete call

Found by the second signaling tester, a model.

**Symptom.** A node's first call from TLS to UDP had that gap if its copies were 1 s late or more.

**Cause.** The gap was published after 0.5 s, and nothing withdrew it.

**Fix.** It has a key, and the copy or link that disproves it resolves that key.

**Test.** `test_offer_before_the_copy_of_its_invite_starts_the_next_call` allows no gap.

**Cost.** One record for each such gap.
