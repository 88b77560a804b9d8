# Search gave an unsealed call the time of its BYE as its start

**Found by** the history tester, a model. A proxy's sniffer missed the INVITE of a B2BUA call and saw its BYE. Until the seal, a search around the
call's start omitted it.

**Cause.** An unsealed call had the position of its root leg, whose start was the first message that the proxy saw.

**Fix.** If that leg's start was missed, the position of each earlier leg lists the call too, once, with the manifest's start.

**Test.** `SearchFindsACallInProgressByItsStartIfItsRootLegBeginsWithALaterMessage` in `tests/unit/index`.

**Order.** Such a call was then listed before calls that started after it, if a page ended between its two positions or only its root leg matched.
It now has only its earliest position, which the page token carries to a later page. `SearchOrderTest` covers that.

**Cost.** A token has space for 32 such calls. Further ones are listed too early, until their seal.
