# search-full-width-digits

Found by the audio tester, a model. A query in full-width digits, or with a label before the number, found nothing.

**Cause.** These characters counted as letters of a user name.

**Fix.** Full-width digits are converted, and a label before a space and a plus sign is removed.

**Test.** `AcceptsFullWidthDigitsAndALabelBeforeThePlusSign` in `tests/unit/index`.

**Cost.** None.
