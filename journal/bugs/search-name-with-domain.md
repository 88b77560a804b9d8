# Search missed a user name that was given with its domain

**Found by** the connectors tester, a model. `--to alice.smith@example.test` found nothing without `sip:`.

**Cause.** A host was removed only after digits.

**Fix.** A domain name or an IP address is removed after any user. A stored user that itself contains `%40` and a domain is also indexed without them.

**Test.** `NumberMatching.IgnoresTheDomainOfAUserName`.

A host without a dot, as in `alice@pbx`, was still kept. Search now tries the text both with and without it.

**Cost.** In calls that were sealed earlier, such a user must be written with `%40`.
