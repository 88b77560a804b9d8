# A sniffer that restarted on a full disk lost its calls in progress

**Found by** the sniffer tester, a model. 11,960 of 18,915 packets were missing, in `state_lost` gaps.

**Cause.** The mirror had the whole log, but the sniffer could replay it only after writing it to the local disk.

The new test showed a second fault, also on an empty disk. If the files before the last one were missing, calls that started up to
5 s after its checkpoint got no receipt, and so a gap although they were complete.

**Fix.** The copy is replayed from memory. If it cannot be written, the log continues as after any failed write. Missing earlier
files withhold only the receipts of bindings from before the checkpoint, because the restored engine reports the earlier packets of
later ones itself.

**Test.** `SnifferClusterTest.RestartOnAFullDiskCatchesUpFromTheMirror`.

**Cost.** One log file in memory during the restart. A second restart needed [another fix](full-disk-second-restart.md).
