# The index keeps 64 shards

**Problem.** The design target of 3,750 calls/s needs about 30 index nodes, and each shard then grows to 430 GB and takes an estimated 6 hours to move. The
question was whether 64 shards suit that.

`ShardBalanceTest` runs the planner for 30 to 192 nodes in three sites. Nodes differ by at most one shard, and the shards of a dead node go to several nodes, at most two to each.
The figures below are calculated from that.

| | 64 shards | 256 shards |
|---|--:|--:|
| Fullest node above the mean, 30 nodes | 9% | 2% |
| The same, 33 nodes | 3% | 3% |
| The same, worst count up to 96 nodes | 45%, at 93 | 9% |
| Replacing one of 30 nodes, if a target's rate is the limit | 6 to 12 h | 4.5 h |
| Most calls/s, at 400 per node | 25,600 | 102,400 |

A dead node's data stays in its site, so only its nine neighbours can take it, however many shards there are.

| Option | Result |
|---|---|
| 256 shards | Not built. A shard set is a 64-bit mask in 234 places, among them the stored coverage, repair cursors and backups, and each shard has a loss row. It needs a migration, and two protocols during a rolling upgrade |
| 64 shards, with the node counts that divide them well in the manual | Chosen. 33 nodes carry the target with 350 calls/s on the fullest |

More shards are worth their cost beyond about 66 index nodes, or if a move cannot be made faster by copying table files.
