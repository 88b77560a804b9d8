# Every step that deletes stored data

Five bugs had one cause: a step deleted data, or approved its loss, because of a name. This list comes from a search of `src` for each call that removes,
truncates or replaces a file, an object or an index key. It omits temporary files, the clients' output and the pins of eBPF objects.

## Chunks

| Step | Deletes | Checks |
|---|---|---|
| `remove_expired_chunks` | A chunk past its retention | Elapsed cluster time; no node has a longer retention; the index's horizon has passed it. The horizon is skipped on a nearly full or decommissioned node, and both of the last two for the chunk's own shorter limit |
| `is_orphan`, moved chunk | A chunk that the catalog lists elsewhere | Six audits have not asked for it; the segment is not open; the listed holder has verified at least as many bytes, has a file of that size on its disk now, and that is another file |
| `is_orphan`, migrated segment | Any chunk | The catalog names an object, and this node or an API node reads its last byte now |
| `is_orphan`, empty segment | Any chunk | The writer closed the segment before its first stripe, or `empty_deleted_segments` did |
| `remove_duplicate` | The second file of one chunk on a node | The file that stays is no shorter or was just rebuilt; both are on their disks now; they differ in inode and in change time. The content of the one that stays is not read |
| `install_chunk` | The chunk that a rebuild replaces | The existing chunk, verified if necessary, has no more valid bytes |

A chunk without a catalog entry is never removed before its retention. A directory of another node or cluster is not loaded.

## Objects and catalog entries

| Step | Deletes | Checks |
|---|---|---|
| `delete_expired_objects` | An entry, then its object | This node's retention; the claim of every other installation; the index's horizon, or for a shorter limit a second store node |
| `commit_object` | The holders from an entry | The object was read back and verified; an API node can read it, and none that was asked fails |
| `abort_writes` | Unfinished uploads in the node's share | Nothing. The chunks still exist, and the upload is repeated |
| `update_claims` | This installation's claim of another retention | The ID is its own, and no node has a longer retention |
| `delete_if_chunks_expired` | An entry | It has expired, and the holders have removed so many chunks that it is unreadable. It waits 30 days for removed holders |
| `empty_deleted_segments` | The size of a kept segment, and so its chunks | The size is final, and the deleted blocks leave no space for another block |
| `remove_unneeded_copies` | A copy from an entry | The holder's chunk is intact, the copy cannot be longer, and no failure domain needs it |

## Index

| Step | Deletes | Checks |
|---|---|---|
| `remove_expired_data`, `remove_expired_coverage` | Rows, search keys and coverage | The retention horizon; no keep marker; all buffered rows are flushed; the disk is verified, or the wait for that has ended |
| `RowTable::erase_range` | The values and search keys that a tombstone or erasing entry covers | That record is in the row. Who may write it is decided by the API and the deletion log |
| `RowTable::remove_shard` | A shard that has moved | Every present replica reports it as current, and none still needs it to recover a loss |
| `SearchKeySweep` | Search keys of removed shards | Their row is not in use |
| `trim_journal` | Journal files | Their rows are in the tables, which are synced first |
| `remove_quarantined_data` | Corrupt tables | Every readable row is salvaged, the rest is recorded as a possible loss, and the replica has caught up |
| `BackupRestorer::restore_file` | The file in `index/restore` | A quorum has all its rows |
| `DeletionLog::remove_oldest_file` | The oldest entries | The log exceeds its size. Backups from before them are then refused |

## Capture logs

| Step | Deletes | Checks |
|---|---|---|
| `LocalLog::remove_files` | The oldest file | It is published. Or the log exceeds its disk budget, which discards unpublished packets |
| `LogCopy::remove_files_before` | A mirror's files | The owner no longer needs them; or the mirror is over its budget and the owner still answers; or the mirror has published them |
| `remove_log` | A whole log | It was published as a closed log, or the owner has released the copy |
| `prepare_files` | What follows the last replayed batch | Nothing after a torn batch can be replayed |
| `restore_if_refuted` | Batches from before the time was confirmed | The confirmed time refutes theirs |

A deferred audit entry is removed once the index has it, and `local-cluster` removes only a directory that has its marker file.

## Approvals

`maintenance start` lets an operator destroy a disk. It counts only [confirmed holders](confirmed-holders.md), replicas that are ready and can write, and
witnesses that answer. `decommission --disk-lost` is refused while the node answers.
