# The WAV mixed the caller with the target after an attended transfer

**Found by** a tester of the fixes, a model. The transferor stopped sending at the transfer, but its leg ended only with the call. If the
consultation was longer than the transferred call, the caller and the target then shared the left channel.

**Cause.** The target was never alone with the caller, so the longer overlap put it on the caller's side. For parties behind NAT, this was a
regression of [consultation-shares-a-channel](consultation-shares-a-channel.md): their streams had ignored the side of their leg before.

**Fix.** A target stays opposite a party that returns from hold for over 2 s after the consultation.

**Test.** `WavTransferTest` in `tests/unit/dump`. The tester's scenario has the right directions in `split`. It was not repeated live.

**Cost.** In a conference that follows a long consultation, the target shares the channel of the party that consulted it, as after a short one.
