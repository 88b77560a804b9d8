# A node with the index role did not start on a full disk, so it did not capture

**Found by** the sniffer, capture and history testers, all models. A relay with the index role exited 121 times in 25 s, and 265,850
observations were missing, in gaps.

**Cause.** RocksDB creates files when it opens, and `Node::open_resources` ended the process at that error.

**Fix.** The other roles start. The node raises `index_storage_failed`, tries again every 2 s, and then starts the index role.

**Test.** `test_node_starts_on_a_full_disk_and_opens_its_index_later`.

**Cost.** A wrong `--standalone` is refused only once the index opens.
