# unlinked-recorder-hides-unforwarded-audio

Found by the page tester, a model. An SBC that sends a party's audio only to a recorder in a separate call gets no
`media_not_forwarded`.

**Cause.** `forwarded_packet_count` includes the copies in other calls.

**Fix.** Open, and not attempted.

**Test.** `KnownIssueCopiesForAnotherCallCountAsForwarded` in `tests/unit/findings` is an expected failure.
