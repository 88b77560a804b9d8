# Early media entered the previous call when clocks differed

**Found by** a tester (a model), with a proxy whose time was 80 ms ahead. The next call got the ports 15 ms after the BYE, and 300 of its packets were in the previous dump.

**Cause.** The start of a stream, on the relay's clock, was compared with the end of a binding, on the proxy's, without a tolerance. The same mistake gave a call's last stream to the
next call if the proxy was behind, and the next call's first STUN request to the previous one.

**Fix.** A run that starts within 0.2 s of an end from another node is treated as if it had started just after that end, if another call can have begun or bindings are missing. Times from
the node's own signaling still decide exactly. Streams without an SSRC are split 0.2 s before another node's binding starts.

**Test.** `ClockErrorTest.*`, with errors of up to 100 ms in each direction and reuse after 15 and 50 ms.

**Cost.** A stream that starts in such a handover is withheld until it has lasted as long as one of the calls, and for good if it is brief.
