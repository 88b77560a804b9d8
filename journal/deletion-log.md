# Other nodes keep a deletion log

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

## What the first version left open

**One surviving node.** The rejected signature came back in a weaker role: it only names the second node that vouches for an entry. No role is checked and the certificate
may have expired, so an entry outlives its signer, and deleting a call still takes two nodes' keys. The replicas sign, not the writer, because the writer can be the survivor.
That costs a deletion one more round trip. A MAC with a secret on each index disk was simpler, but is lost with that disk.

**The limit.** 32 MiB of memory held about 40,000 calls, and an erasure by subscriber can delete 10,000 at once. Expiring tombstones with the retention was rejected: the call may have
been kept, or the retention raised. The log is now read from its files, with only a hash per entry in memory, and holds 1 GiB. Two logs almost never have equal digests during a
large erasure, so a restarted node would have read each other log in full. Digests per day limit that to the current day. Only the [observers](fixed-witnesses.md) and index nodes have the log.

**A restore after the retention of a later keep.** The log has the copies' locations, with their keys encrypted by the original keys. The logged copy does not exist if the store nodes
were rolled back too, so it is used only if the original is gone or has less content. Old disks had a second loss: a replica
that waited for its peers expired the call's rows before it had the keep record. It now expires nothing until it has caught up, for up to an hour.

**The horizon of a new index.** Empty index nodes with a shorter retention saved their horizon as soon as they had any call, and returning replicas adopted it. Carrying the
longest cached retention in the registrations was rejected, because the operator could never lower it again. A replica now saves a horizon only once one of its calls has expired. The earlier
nodes must therefore stay unregistered for the whole shorter retention.

**Replicas that start cut off.** A replica asked for the logs once, at its start, and took the failures as final. The test of a late rollback failed for some random sequences, which showed that. It now asks again
whenever it first reaches a peer. Asking once the shard had been compared was tried first, and delayed a restart beside a dead peer by a second.

**Erasure of late records** waits for every sniffer, because any may hold the INVITE of a later call with the same identifiers. Skipping the nodes that carry only media made
`ChildOfALaterCallWithTheDeletedLegIdIsNotErased` fail: such a node can get its first INVITE while it is cut off. A timeout of 15 minutes only made that loss rarer, and was removed again. Every
sniffer is awaited until it returns or is decommissioned, because hidden records can wait and erased ones cannot return.
