# A destruction during a large checkpoint lost seconds, and the calls in progress

**Found by** a model as tester, with a checkpoint of 12 MB on a link of 100 Mbit/s. 0.9 s were lost, and 8.5 s if the checkpoint was encoded late.

**Cause.** A file with an overlap is unreadable until it has a batch after the repeated ones, and four places assumed that the last file is readable:
live batches waited behind the checkpoint; the mirror removed the old file first; it named the new file to a replacement machine; and a replay skipped the old file once publication had passed the checkpoint.

**Fix.** The overlap lasts until the mirror has the checkpoint and the repeated batches, which are sent between the live ones. The mirror removes a file only with a batch that followed its removal at the owner.
It names the file of the latest batch, and a replay starts in the previous file if its overlap has not ended.

**Test.** `CheckpointOverlapTest.DestructionDuringTheTransferOfACheckpointHasABoundedLoss`.

**Cost.** On a slow link the overlap is longer, and its batches are written twice. On a link that cannot carry them twice, batches still wait for the rest of the checkpoint.
