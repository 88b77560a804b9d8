# A call with a late offer got the next call's media while its gateway was silent

- **Found by** a tester of the fixes, a model, as a variant of [silent-gateway-gives-foreign-media](silent-gateway-gives-foreign-media.md).
- **Symptom.** An INVITE without SDP passed a proxy without Record-Route, and the gateway's sniffer was cut off. The call got all 138 RTP packets of its port's next call.
- **Cause.** The ACK with the answer bypassed the proxy, so its binding stayed an offer. Every offer of such a proxy counted as proof that the call held the port.
- **Fix.** That holds only for an offer before the call is answered.
- **Test.** `DirectDialogTest.OfferInAnAnswerDoesNotHoldThePortDuringAPartitionOfTheGateway`. An offer in a reliable 183 was not tried.
- **Cost.** None.
