# prefix-escapes-rule

Found by a tester, a model, as a regression of [the fix for other countries' numbers](number-selects-another-subscriber.md). A number after the exit code 0011 or the routing prefix 0077# escaped rules, holds and erasures.

**Cause.** Every leading 00 or 011 counted as the whole exit code, and two international numbers must be equal.

**Fix.** Digits that are too many for one number keep their prefix, and are compared as a routed form. That is 14 digits, or 12 after the country codes 1 and 7. A shorter result, such as 0021 before a
North American number, equals another country's number, and stays a known issue.

**Test.** `LongExitCodeOrRoutingPrefixWithLeadingZerosGivesAForm`.

**Cost.** None known.
