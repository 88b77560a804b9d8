# search-non-ascii-user

Found by the page tester, a model. A user part without ASCII letters or digits is refused, and `möller` finds `müller`.

**Cause.** Search terms keep only ASCII letters and digits.

**Fix.** Terms keep other characters in percent-encoded form, except the Unicode spaces, punctuation and symbols that
pasted numbers contain.

**Test.** `ComparesLettersOutsideAscii` in `tests/unit/index`.

**Cost.** The case of these letters counts, as it does in SIP. Calls that release 0.3.0 sealed keep their terms, and are
found only by a query without these letters.
