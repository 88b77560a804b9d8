# bye-after-four-idle-hours

- Found by testers, all models, on release 0.3.0 (P7).
- Trigger: A call has neither signaling nor captured media for over 4 hours, and then a BYE.
- Effect: In `split`, the BYE and its response are a second dump with the same Call-ID, and the first dump has no gap.
- Cause: A node removes such a leg after 4 hours, and `split` writes its dump then.
- Fix: `split` keeps an answered call without an end until the input ends. Its records then join as they do in the index.
- Test: `test_bye_after_five_idle_hours_is_in_its_call`
- Cost: The records of calls without a BYE stay in the memory of `split`.
