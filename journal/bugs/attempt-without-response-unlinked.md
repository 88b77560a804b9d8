# A B2BUA's attempt without a response was a separate dump

Found before release 0.4.0 by a model, whose role was not recorded.

**Symptom.** The legs share an icid but no number. The first gateway does not respond, and the B2BUA tries the next. The first attempt had its own dump, with gaps.

**Cause.** An attempt joined its call only by the time of its failure.

**Fix.** One without any response joins if it directly followed the parent's INVITE, and a later linked attempt has both its numbers.

**Test.** `test_abandoned_attempt_joins_the_call` with the status 0.

**Cost.** None measured.

**Replaced.** A forwarded outcome links nothing any more. Such legs need `link-header` or copied media (../link-evidence.md).
