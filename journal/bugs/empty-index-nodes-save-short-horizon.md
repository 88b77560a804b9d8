# Empty index nodes saved a short retention horizon

**Symptom.** Three empty index nodes with a shorter `--retention` start on an empty etcd. When the earlier replicas return, their calls are expired for good.

**Cause.** A replica saved its horizon whenever it knew of no longer retention, and a returning replica adopts the horizon of two peers.

**Fix.** A replica first saves its own horizon once it has a call, because only then can it have expired a part of one.

**Test.** `RetentionHorizonTest`, in which the first of 20 calls was not found.

**A second trigger.** If such nodes get calls and these expire, they do save the short horizon. They cannot know better, because a new cluster looks the same.

**Its fix.** Each replica remembers the earliest first write of any index node that it has heard from. When that time moves back, a node with older calls has appeared, so the replica discards its saved horizon. It first records
the calls that this horizon hid as lost rows, because they may be partly removed. It adopts no horizon from a peer with a later first write. A range of expired times in place of one horizon was rejected by reading: 15 files compare
a call with that one value.
