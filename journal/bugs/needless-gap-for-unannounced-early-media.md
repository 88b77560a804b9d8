# A complete call gets a `binding_not_delivered` gap while its proxy is down

- **Found by** the simulation: `callcap-simulate tools/scenarios/all_features.json 12` at commit 7fb4c94.
- **Symptom.** A proxy's sniffer is killed 0.2 s into a call, for 52 s. The gateway sends early media without SDP, and rejects the call. The call is sealed
  with a gap on the relay that names the gateway, which had no outage.
- **Cause.** Not diagnosed. The gateway expects a receipt for its unsignaled stream, and the relay has published none.
- **State.** Open. The next commits changed the run's timing, so that seed passes by chance, and no test shows the bug.
