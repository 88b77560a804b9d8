# unlinked-recorder-hides-unforwarded-audio

Found by the page tester, a model. An SBC that sends a party's audio only to a recorder in a separate call gets no
`media_not_forwarded`.

**Cause.** `forwarded_packet_count` includes the copies in other calls.

**Fix.** While the relay forwards the other party's audio within this call, only this call's copies count. At other
times, the party may have been transferred to another call.

**Test.** `CopiesForAnotherCallAreNoForwardingWhileThePartyIsBridged` in `tests/unit/findings`.

**Cost.** None.
