# Late HEP copies gave a reused port's packets to the previous call

Found by the signaling tester, a model.

**Symptom.** A gateway's HEP copies are 2 s late, and its media port passes to the next call 1 s after a BYE. The first call's
dump had 96 packets of the second, which lacked them with no gap.

**Cause.** Bindings began when the copy was captured, and the node took its own signaling for complete.

**Fix.** A binding starts at the time of the message. The node's watermark lags by the largest recent delay, as that of a late
proxy does. Ends are not moved back, because the delay can be a clock error of the sender.

**Test.** The split case `late-hep-port-reuse`.

**Cost.** While copies are over 100 ms late, verdicts on that node and its relays wait that long, and their packets stay in
memory.
