# The loss of the newest journal file went unreported

**Found by** the storage tester, a model. A stopped standalone node lost its newest journal file, and 3 of 3 deleted calls were `sealed`
again. Without any journal file, 3 of 3 sealed calls were `not_found`. Status was healthy. Damage at the end of the newest file
passed for a torn append in the same way.

**Cause.** Only the header of the next file recorded a file's id and acknowledged size, and the newest file has no successor.

**Fix.** A standalone node syncs that header to `index/acknowledged_end` after each append and before it acknowledges it. Replay checks
it like a header, and the first file of the new process repeats it, so a second crash does not lose it. The rows cannot be recovered;
the node reports `index_rows_lost`. Saving the end only at a clean stop would have missed crashes.

**Test.** `JournalDamageTest.StandaloneNodeReportsTheLostEndOfTheNewestFile` and
`RecoveryTest.StandaloneNodeReportsTheLossOfAllJournalFilesButNoPowerLoss`. `StandaloneNodeReportsACorruptJournalButNoTornOne` cut a
byte off acknowledged data and expected no alert, which is this bug. It now adds a partial frame.

**Cost.** A second sync per index commit on a standalone node, not measured. Replicas of a cluster do not write the file.
