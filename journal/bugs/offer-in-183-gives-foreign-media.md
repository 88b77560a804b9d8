# A call with its offer in a 183 got the next call's media while its gateway was silent

- **Found by** a tester of the fixes, a model, as a variant of [late-offer-gives-foreign-media](late-offer-gives-foreign-media.md).
- **Symptom.** An INVITE without SDP passed a proxy without Record-Route, the PRACK with the answer bypassed it, and the gateway's sniffer was cut off.
  The call got all 1,068 RTP packets of its port's next call.
- **Cause.** An offer before the answer counted as proof that the call held its port, and a binding kept that mark after the answer.
- **Fix.** Only the caller's offer has the mark, and an offer that outlasts the setup is replaced by one without it.
- **Variants** with the same symptom, found by the fixer, a model:

| Variant | Fix |
|---|---|
| The media is on the proxy's own machine | Its local bindings name the node on the route too |
| An earlier hop added a Record-Route with a host name | The proxy compares the route set that it sends with the one that it received |
| The proxy missed the INVITE | It reads the route set of the response |
| The next call's media starts within 3 s of the first call's answer | The route must be covered from 0.5 s after the SDP |
| The media is on the gateway, whose outage hid both setups | Its own outage counts. It ends the proxy's binding at the BYE, which confirms a stream that stops then |

- **Test.** `OffRouteVariantTest` and `OffRouteProxyTest`. On a live cluster, the call had all 500 RTP packets of the next one before the fix, and both were exact after it.
- **Cost.** A hash in each leg. If a gateway missed the setup of such a call, the streams that start later are withheld until the BYE, and for good unless they stop then.
