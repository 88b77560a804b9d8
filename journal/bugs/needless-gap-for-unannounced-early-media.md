# A complete call gets a `binding_not_delivered` gap while its proxy is down

- **Found by** the simulation: `callcap-simulate tools/scenarios/all_features.json 12` at commit 7fb4c94.
- **Symptom.** A proxy's sniffer is killed 0.2 s into a call, for 52 s. The gateway sends early media without SDP, and rejects the call. The call is sealed
  with a gap on the relay that names the gateway, which had no outage.
- **Cause.** Both nodes attribute the stream when the proxy returns. The gateway expects a receipt for it, and a lookup 3 s later found the relay's
  packets and stream record without one. Why the receipt was absent was not traced.
- **Fix.** A receiver's stream record with all the sender's packets counts as the receipt.
- **Test.** That seed, and `ShortMoveTest.StreamWithoutAReceiptGivesGapOnlyIfItsReceiverLacksPackets`.
- **Cost.** None.
- **Still open.** If the network also loses a packet of that stream, the counts differ and the gap remains, as the second half of that test shows.
