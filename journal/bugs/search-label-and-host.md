# Search missed a number that was pasted with a label or a host

**Found by** the clients tester, a model. `13125550007@example.test`, `Phone:+1312…` and `Phone: (312) …` found nothing and gave
no error.

**Cause.** Only a label before a space and a plus sign was removed, so other letters became part of the number.

**Fix.** A label also ends at a colon, or at a tab or no-break space before the plus sign. A host after digits is removed.

**Test.** `NumberMatching.IgnoresTheLabelAndTheHostOfAPastedNumber`.

**Cost.** A colon in a user name must be written as `%3A`, as in a SIP URI.
