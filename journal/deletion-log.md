# Every node keeps the deletion log

**Problem.** Only the index remembered deletions, keeps and token revocations. In the simulator, three replicas on earlier disks served a deleted call again, and a restore forgot later keeps.
Copies on other nodes had been rejected, because a store node could then delete any call.

| Who may vouch for an entry | Result |
|---|---|
| A MAC with the cluster key | Rejected. Every sniffer has that key |
| A key in the catalog | Rejected. Store nodes read the catalog, and the key is lost with the rows that the log must outlast |
| A signature with the writer's certificate | Not built. One witness would suffice, but entries would outlive certificates, the CA and the writer's role |
| One index node, or two other nodes with equal bytes, each identified by mutual TLS | Chosen. It needs no key, and adds no node to those that can delete a call |

So if a single sniffer or store node is all that survives a rollback, its write marks reveal the loss, but its entries are not applied.

**Distribution.** The writer stores an entry on the replicas and on two witnesses, preferably without the index role, and waits at most 1 s for them. Other nodes poll one index node every 30 s,
so no event is sent to every node. Logs are sets with an order-independent digest. A starting replica asks each node for its digest, and reads each distinct log from at most two nodes.

**Keeps.** A kept fragment has a block key and a keep record has numbers, so neither may reach a sniffer. The entry is the keep record without its search entry. The sealer already
copies the fragments and rewrites the search entry of a kept call that lacks them. That needs the original blocks, so a restore after the call's retention cannot recover its packets.

**A wrong guess.** The first version replayed the log as soon as the replica was open. An empty replica then stored the reduced keep record before it copied the full one, and
`RetentionRemovesAllButKeptCalls` found a fifth chunk. A shard now replays after it has compared its rows with its peers'.

**Corrupt tables.** They were kept for one retention period after a loss, beyond the reach of `delete`. An unreadable block cannot be filtered, and the salvage has already rewritten every
readable row, so they are now removed once the replica has caught up. That also removed the distinction between recorded and new damage.

**Tests.** `DeletionLogTest`, `ForgottenKeepTest` and `RecoveryTest.NoFileHasTheRowsOfACallThatIsDeletedAfterASalvageWithLosses`.

**Cost.** Up to 32 MiB of memory on each node, and one more round trip and sync for a deletion. Replicas that restart together count up to 1 s later if a node is down. None of this was timed.
