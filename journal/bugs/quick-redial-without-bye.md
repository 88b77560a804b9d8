# A quick redial joined a call whose BYE did not arrive

- **Found by** a tester of the fixes, a model. An SBC answered a BYE itself, and 3 s later sent the gateway another call with the same Call-ID and From tag
  and a higher CSeq. Three messages of the second call were in the first one's dump.
- **Cause.** Within 32 s of an answer, `starts_new_call` takes a further INVITE for a fork or retry of the same call.
- **Not fixed,** for lack of time. An acknowledged dialog on the same hop should show that the setup is over.
- **Test.** `test_quick_redial_after_a_call_without_a_bye_is_another_call` expects the failure.

**Since [instances](../call-instances.md).** Fixed. The redial is another instance, which joins the first only if the caller continues the first dialog. `test_split_instances.py` has both cases.
