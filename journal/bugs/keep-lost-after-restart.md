# A keep was lost in a restart after the retention

**Found by** the index tester, a model. On release 0.3.0, 5 of 5 kept calls lost legs and packets.

**Cause.** Expiry ran before the replayed keep record was stored.

**Fix.** Already in the unreleased code: due rows are stored first. Repair now also rewrites the local values together with a keep
record that it copies, because they can expire in between.

**Test.** No test was added for either order.

**Cost.** Not measured.
