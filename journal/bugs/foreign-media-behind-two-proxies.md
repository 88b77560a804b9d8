# A silent gateway behind two hops gave a call's audio to the port's previous call

Found by a tester of the fixes, a model.

**Symptom.** As in `silent-gateway-gives-foreign-media.md`, but the setup passed two proxies, or a proxy and a host without a sniffer.
The first call's dump had all 138 RTP packets of the second, and neither had a gap.

**Cause.** A proxy named only its adjacent node as the observer of the BYE. That was the other proxy, or no node.

**Fix.** `update_route` prefers the owner of the response's Contact address, and then that of the INVITE's.

**Test.** `MultiHopSetupTest`.

**Cost.** An address lookup for each received setup message, and two node IDs in each leg.
