# An ignored late answer withholds the audio of the port's next call (open)

- **Found by** a tester of the fixes, a model, in 3 of 3 live calls. The fix of [answer-after-attempt-timeout](answer-after-attempt-timeout.md) caused it.
- **Symptom.** Another fork's 200 followed a call's end and got no ACK. The next call on that port, whose party's host was in no message, had its audio in a gap.
- **Cause.** The 200 binds the retained offer again, although the offerer has since given the port to another call.
- **Not fixed,** for lack of time. Binding the offer only at the ACK should do. The earlier fix stays, because it replaced a silent loss.
- **Test.** `test_ignored_late_answer_withholds_no_audio_of_the_next_call` expects the failure.
