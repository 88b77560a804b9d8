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

## Failing closed

**Problem.** Replicas that all returned on earlier disks served a deleted call while the observers with the log were down. The test had one observer up, on an earlier disk too.

| A replica counts after | Result |
|---|---|
| An answer of any observer | Rejected. That observer can lack the entry, because a request reached only two |
| An answer of an observer that has run since before the disks' last write | Rejected. One that was cut off at the time of the snapshot has the same marks as after a plain reboot |
| Answers of all observers but one | Rejected. With 2% of the machines down, 4% of the starts after a power loss would wait for a repair (calculated for 16 observers) |
| Answers of half the observers, with each request sent to a majority | Chosen |

The wait applies only where two replicas of a shard are not yet verified and this one has rebooted, and to a restore. A process that finds its resident mark has every write that it
acknowledged, so an upgrade or a restart needs no observer. Nor does a disk that its witnesses confirm, which is why each logged request also makes the replicas send them their marks. Observers of release 0.4.0 have no log, and do not count.

A request still succeeds if a majority does not answer within 1 s, because a deletion must work during an outage. The others then copy it when they return. If all nodes that have it are rolled
back or down before that, the others cannot tell that from a cluster without the request. That stays a known issue. Failing such a request would end it, and make deletion depend on half the observers.

**Cost.** Up to 9 appends for a request in place of 2, and the round trip to a second site. `DeletionAndRestartNeedNoOtherNode` rebooted three replicas beside one of three observers, which is
the rejected second row. It now restarts them without a reboot.

**A full log** knows the time of its oldest entry, so disks and backups from before it are refused. **Requests from before the log** are copied into it from each replica's tables, once per disk.

## Erasure beside a silent sniffer

A range tombstone also erases what a silent node has yet to publish, so it must wait for all of them. Tombstones per node were designed first. They would still erase that node's late claims for a
later call, whenever an `ambiguous` gap of the deleted one had extended the range. So a tombstone now lists the hashes of single records, and a wrong decision can affect no other.

A record qualifies if its node has missed no signaling since the deletion, and each binding that the row has a receipt for is from a node that has published its expectation. A leg qualifies if
that node originated it, or if it replaces a dialog of that node. Receipts, expectations of bindings and gaps for withheld packets have no personal data beyond addresses, and wait for the range tombstone.

One case stays, because two executions give equal records. A node receives an INVITE whose header names the deleted Call-ID. In one, it is a further leg of the deleted call. In the other, a silent
node has a later call with that Call-ID and From tag, which an outside server has returned. The leg is hidden, and erased once that node has published or is decommissioned.
