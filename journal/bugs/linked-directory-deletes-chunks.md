# A chunk that two paths reached was deleted as its own duplicate

Found by the tester of the operator's tools, a model.

**Symptom.** `segments` in the data directory was a link to a disk, or a bind mount of it. With that disk as `store-directory`, each node deleted all
its chunks at its start: 20 of 20 sealed calls were lost.

**Cause.** `resolve_duplicate` found each chunk under two paths, and removed "the other" file. `install_chunk` and the removal of orphans made the same
assumption, so a node that reached another node's chunks removed them too.

**Fix.** Before any of the three removals, both files are read from their disks, and must differ in device or inode and also in their change time. The
change time covers NFS and union file systems, which give one file several inode numbers; a coincidence only leaves a duplicate until it expires. A store
directory now has `cluster/identity` too, so another node's data directory and the disk of an equally named node of another cluster are refused. So are
two store directories with one `segments` directory.

**Test.** `ChunksThatTwoPathsReachAreNotTheirOwnDuplicates`, `ChunksThatAnotherNodeHoldsInTheSameFilesAreNoOrphans` and
`RefusesTheDirectoryOfAnotherClusterOrAnotherNodesDataDirectory`. NFS and union file systems were not run.

**Cost.** Two `fstat` calls per removal. An orphan stays until the holder of its replacement is upgraded.
