# 2,048 calls to one remote port gave every call of the node a gap

**Found by** a tester (a model), with an outside server that multiplexes all its calls on one port.

**Cause.** A port had room for 8,192 streams, however many calls had announced it. Beyond that, the node dropped packets of admitted calls, and reported a loss for all its calls.

**Fix.** Each binding of a port adds room for 8 streams. Calls then reach the limits that admission sees: the stream table and the CPU.

**Test.** `EvaluationCostTest.PortHasRoomForTheStreamsOfAllItsCalls`.

**Cost.** A new stream reads a summary of every stream on its ports, so the work per call still grows with the calls on one port.
