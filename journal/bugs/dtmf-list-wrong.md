# dtmf-list-wrong

Found by the page tester, a model. Digits were listed twice after a gateway queued them or after a 407, with the wrong
party for equal ports and SSRCs, and with a sixth of their duration beside Opus.

**Cause.** A copy had to follow its original within 200 ms, responses and addresses were ignored, and the clock rate was
the audio's.

**Fix.** Each hop's digits are matched in order, also while it plays a queue. A challenged INFO is matched with its
repetition. `HopFinder` selects the hop, and the event's `rtpmap` gives the rate.

**Test.** `DtmfCallTest` in `tests/unit/dump`.

**Cost.** None.
