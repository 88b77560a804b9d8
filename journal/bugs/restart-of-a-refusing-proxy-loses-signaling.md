# The restart of a refusing proxy loses a gateway's signaling

**Found by** `test_restarted_proxy_remembers_the_calls_that_it_refused`, when its timing shifted. 0.5.0 has it too, with the kill at 31.3 s in place of 33 s. Each build fails at one or two of five times.

Calls that began 0.2 to 0.4 s before the kill lack their packets on a gateway, without a gap.

**Open.** The cause was not examined. The gateway may keep a refusal that the proxy's log does not have.
