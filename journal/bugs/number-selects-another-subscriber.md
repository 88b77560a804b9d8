# A number selected another subscriber

**Found by** two testers (models). `delete --number +13235550100` erased the calls of +3235550100, a release ended that subscriber's hold, and a rule dropped their audio. On the page, erasing `+1 415 555 O131` blanked
every number with `1415555` in the audit log, and erasing `admin` blanked that word.

**Cause.** All of them used the search's comparison, which drops the `+` and accepts any suffix, and the search's parser, which drops whatever it cannot read. The audit log was rewritten by substring.

**Fix.** `compare_subscribers` [decides](../subscriber-identity.md) for rules, holds, erasures and the audit log. `parse_subscriber_number` refuses text of which the search would drop a digit. Only the audit fields that hold a number are rewritten.
A hold on a national number is no longer narrowed to the only country with stored calls.

**Test.** `SubscriberNumberTest`, with the seeded `NoSpellingOfOneSubscriberSelectsAnother`, `RuleSelectsNoInternationalNumberThatItsOwnEndsWith`, and `test_page_policy.py`.

**Cost.** An erasure searches once more for each national form that it meets, and leaves calls with only a local number to `delete ID`. A rule on a national number needs a search.
