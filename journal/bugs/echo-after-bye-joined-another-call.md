# An echo after the BYE joined another call on a shared port

**Found by** a tester (a model), with calls that play one recording to a gateway that echoes it from one port.

**Cause.** The echo equalled the inputs of several calls. Only current bindings could name the right one, so the input of the call that had just ended was dropped as a coincidence, and another
holder of the port became the owner.

**Fix.** On a port that calls share, an ended call with both addresses still names its input, until another call obtains them. Once its bindings have expired, an input with the reversed
addresses remains a possible origin.

**Test.** `SharedPortEchoTest.*`, with media that outlasts the BYE by 35 ms to 12 s.

**Cost.** None measured.
