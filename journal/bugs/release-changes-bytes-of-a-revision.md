# A new release wrote other bytes for a stored call under its old revision

**Symptom.** A call that 0.4.0 had stored kept its `revision`, but its dump gained the packets that are derived from HEP copies. Every masked dump changed too, in its comment and its credentials.

**Cause.** The revision covered the stored call, and not the writer.

**Fix.** The API node, which also writes the file, mixes `kDumpFormatVersion` into the revision. Seals keep the stored one. The records of 0.4.0 do not show which calls have HEP copies, and writing
its bytes for its calls would reveal credentials, so every stored call gets a new revision.

**Tests.** `test_stored_calls_have_the_same_ids_and_packets` failed without the fix. `BytesChangeOnlyWithTheFormatVersion` fails when the writer's output changes.
