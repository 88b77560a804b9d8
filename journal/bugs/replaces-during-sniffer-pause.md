# An INVITE with Replaces was a second dump if the replaced dialog's sniffer was paused

**Found by** a tester of the fixes, a model. Only one proxy saw the replaced dialog, the INVITE passed another, and the first one's
sniffer was paused for 8 s. One of 9 calls had two dumps, with an `ambiguous` gap.

**Cause.** The paused sniffer handled the header that [the other node sends](replaces-through-other-proxy.md) before it had
read the dialog from its ring.

**Fix.** It holds the item until its own time reaches the item's, as it already did for a returned leg.

**Test.** `ReplacementThatPrecedesItsDialogInABacklogIsLinked`. The live run was not repeated.
