# Keep-alives with an unmasked Call-ID were missing on the gateway

Found by the connectors tester, a model.

**Symptom.** Kamailio with `topoh` sends its dialog keep-alives with the original Call-ID. The gateway's observations of them were
in no dump and no gap.

**Cause.** The gateway knows only the masked Call-ID, and OPTIONS opens no leg.

**Fix.** Such a message belongs to the only dialog with both its tags, numbers and hosts.

**Test.** `KeepAliveWithTheUnmaskedCallIdBelongsToTheDialogWithItsTags`.

**Cost.** One lookup for each message that is of no call.
