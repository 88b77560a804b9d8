# Holds, rules and erasures in the deletion log

**Problem.** They must outlast earlier disks of all replicas, but they have numbers, and the observers include sniffers.

| What the log has | Result |
|---|---|
| Only the key and version. A replica without the value refuses deletion and expiry | Rejected. The hold is still lost, nobody can say whose it was, and the disks fill until someone does |
| A keyed hash of the number | Rejected. Whoever has the key can enumerate all numbers, and a search cannot use it |
| The value, under a secret from the catalog | Rejected. A backup of release 0.5.0 lacks the secret, and a replica would need another shard before any shard counts |
| The value, under a key derived from the cluster's hash key | Chosen. It survives a new CA, and a disk alone does not show a number. Root on an observer can read it, as it already can a rule's. The hash key has only 64 bits |

The ciphertext is in the field of the kept blocks, so an observer of release 0.5.0 stores, signs and serves it during an upgrade. The nonce is derived from the value, so a repeated write adds no entry.

**Versions.** The entry of a finished action expires after 30 days, but the log does not, so a replay would have revived the hold. A greater version therefore replaces an entry in the log, and a restore first writes the
expired versions again. Entries that never expire were rejected, because every deletion scans the actions. The file with a replaced action or audit entry is rewritten once the replacement is durable, so an erased number stays in no log.

**Markers.** A change writes eight copies of its marker. The replay derives them from the entries, so they need no log writes.
