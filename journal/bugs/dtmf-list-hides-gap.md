# dtmf-list-hides-gap

Found by the page tester, a model. A digit list looked complete although a gap had hidden a digit, or its payloads had
expired.

**Cause.** The answer had no gaps, and the command ignored `has_expired_payloads`.

**Fix.** The answer has `gap_count`. The command and the page report both conditions.

**Test.** The check of `gap_count` in `tests/unit/api/media_expiry_test.cpp`, and those of the command and the
page in `tests/integration/test_media_retention.py`.

**Cost.** One field in the answer.
