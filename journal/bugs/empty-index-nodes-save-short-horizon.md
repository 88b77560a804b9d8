# Empty index nodes saved a short retention horizon

**Symptom.** Three empty index nodes with a shorter `--retention` start on an empty etcd. When the earlier replicas return, their calls are expired for good.

**Cause.** A replica saved its horizon whenever it knew of no longer retention, and a returning replica adopts the horizon of two peers.

**Fix.** A replica first saves its own horizon once it has a call, because only then can it have expired a part of one.

**Test.** `RetentionHorizonTest`, in which the first of 20 calls was not found.

**Open.** If sniffers publish calls to such nodes while every earlier store and index node is down and unregistered, the short retention is the cluster's, and is saved.
