# A pause shed calls on a relay below its call limit

**Found by** the sniffer tester, a model. After a pause of 20 s, a relay with a limit of 130 and at most 108 calls shed 25 of 423.

**Cause.** The proxy's updates for the whole pause arrive before the relay has read its rings. The new calls were counted together
with those that, in the relay's time, had not yet ended. Or they arrive after it, and the calls that the relay learns from its control
messages were counted together with those whose bindings the proxy had yet to end. A fix for only the first order changed nothing.

**Fix.** A call that starts after the node's own time is admitted or shed when the node reaches that start. A node whose admission level
is below 1 still decides at once, because a lag is then a sign of overload. A leg also stops counting when its control session is deleted.

**Tests.** `AdmissionTest.NodeThatReadsABacklogDecidesACallAtItsStart` and
`ControlTest.DeletedSessionStopsCountingWhileTheProxysUpdatesAreDelayed`.

**Cost.** A refusal at the call limit comes later by the node's lag.
