# The manual's rotation of a key log by truncation lost calls

Found by the interfaces tester, a model.

**Symptom.** After 10 truncations at 40 new connections per second, 24 of 400 calls were `not_found` without an outage.

**Cause.** A truncation destroys the lines that were appended since the node's last read, up to 100 ms earlier.

**Fix.** The manual allows only renaming. No reader can make truncation lossless: with inotify the interval would shrink, but a line can still
be written and destroyed before the reader runs. A node still continues after a truncation, and the connections that it cannot decrypt are now an outage.

**Test.** `test_not_found_names_a_connection_that_was_not_decrypted` for the outage, and `test_dumps_are_exact_across_a_restart_and_a_rotation`.

**Cost.** An operator who truncates must change the rotation.
