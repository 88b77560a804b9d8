# The restart of a refusing proxy loses a gateway's signaling

**Found by** `test_restarted_proxy_remembers_the_calls_that_it_refused`, when its timing shifted. 0.5.0 has it too, with the kill at 31.3 s in place of 33 s. Each build fails at one or two of five times.

Calls that began 0.2 to 0.4 s before the kill lack their packets on a gateway, without a gap.

**Cause.** A sniffer sends its peer items before its log batch is committed. After a restart it reads the last packets again, with another admission level, and admitted calls that it had refused.
The gateway kept the refusal, discarded their packets, and published nothing, because it relied on the proxy's record. Ordinary shedding has the same window.

**Fix.** Every node that has the SIP of a shed leg publishes the refusal. A node without SIP does so, and returns the refusal, if the refusing node later reports the leg as admitted. The call is then `not_captured`.
Holding a refusal back until its commit was not built: it would delay every shed call's filters by 0.2 s.

**Tests.** That test, and `EarlyRefusalTest.RefusalThatItsNodeLostInARestartIsPublishedByTheOthers`.

**Cost.** A shed call has records from its gateways too.
