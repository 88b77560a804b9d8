# Removing an unused interface withheld packets of other interfaces

**Found by** the capture tester, a model. After a proxy's idle third interface was deleted, 11% of all observations were withheld
and every call had gaps. Later attribution rules reduced that to 0.18%, still with gaps in 164 of 164 calls.

**Cause.** A missing interface was a loss of the whole node for as long as it was missing, so the proxy's bindings had no evidence
coverage.

**Fix.** An interface that does not exist receives nothing. Its absence is a loss only if it carried a packet in the
10 minutes before, because that traffic may now take an interface that is not captured, or if no interface is left. The alert stays.

**Test.** `HookRecoveryTest.MissingInterfaceIsALossOnlyIfItWasInUse`.

**Cost.** One store per packet.

AF_PACKET got the same rule later, and reported every missing interface as a loss until then. Its test is
`InterfaceUsageTest.LossEndsAtTheRemovalOfAnUnusedInterface`.
