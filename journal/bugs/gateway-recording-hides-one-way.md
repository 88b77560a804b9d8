# gateway-recording-hides-one-way

Found by the tester of the previous fixes, a model. A gateway's SIPREC leg hid a silent caller, and put the callee on
the caller's channel.

**Cause.** A recording leg was recognized only by its streams. With one stream and an SSRC of its own, it resembles a
paging speaker.

**Fix.** The sniffer records `Require: siprec`, which RFC 7866 requires of a recording session.

**Test.** `test_recording_session_of_a_gateway_does_not_hide_a_silent_caller`.

**Cost.** The field `LegRecord.is_recording_session`. The rule on streams remains for other recording protocols and for
records of release 0.3.0.
