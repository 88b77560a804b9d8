# Search gave an unsealed call the time of its BYE as its start

**Found by** the history tester, a model. A proxy's sniffer missed the INVITE of a B2BUA call and saw its BYE. Until the seal, a search around the
call's start omitted it.

**Cause.** An unsealed call had the position of its root leg, whose start was the first message that the proxy saw.

**Fix.** If that leg's start was missed, the position of each earlier leg lists the call too, once, with the manifest's start.

**Test.** `SearchFindsACallInProgressByItsStartIfItsRootLegBeginsWithALaterMessage` in `tests/unit/index`.

**Cost.** Until the seal, such a call can be listed before calls that started after it, if the page ends between the two positions or only its
root leg matches.
