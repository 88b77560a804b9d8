# An INVITE with Replaces can be a second dump if the replaced dialog's sniffer is paused

**Found by** a tester of the fixes, a model. Open. Only one proxy saw the replaced dialog, the INVITE passed another, and the first one's
sniffer was paused for 8 s. One of 9 calls had two dumps, with an `ambiguous` gap. It was seen in one live run.

**Cause.** Not traced. The paused sniffer may handle the header that [the other node sends](replaces-through-other-proxy.md) before it has
read the dialog from its ring. No fix was attempted.

**Test.** None yet. `split` cannot pause a sniffer.
