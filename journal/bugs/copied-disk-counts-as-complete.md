# A disk that was replaced by an earlier copy of itself counted as complete

Found by the tester of the operator's tools, a model.

**Symptom.** A disk was copied while its node ran, and later replaced by the copy within 5 s. The node reported the previous disk's chunks. After that on
two of three nodes, the cluster was healthy, and the loss of the third made 20 of 20 calls unreadable.

**Cause.** Only the label's content identified a disk, and a copy has the same. Audits are answered from memory, and the probe read only a first header.

**Fix.** A disk is listed again if its label is another file, or if the chunk that was written last is absent or shorter. The second test finds a
snapshot of a block device, whose inode numbers are equal, and applies to the data directory too. The probe also compares the size.

**Test.** `EarlierCopyOfADiskIsRepairedWithoutARestart`.

**Cost.** Three more files are opened per disk every 5 s. A swap still goes unnoticed for up to 5 s.
