# A new certificate made the capture logs unreadable

**Found by** a tester (a model). After a restart, 16 of 44 calls had lost packets, and 4 of them were `not_found`.

**Cause.** A node from `callcap join` or release 0.4.0 derived its disk key from its private key, which a new certificate replaces.

**Fix.** A node [saves the key](../disk-key-file.md) that it uses in `disk.key`, which takes precedence over `key.pem`. `issue-certificate` keeps the disk key of the credentials that it overwrites.

**Test.** `DerivedDiskKeyTest`, and `test_standalone_node_captures_calls_across_restarts`, which now replaces the credentials before each restart.

**Cost.** A fourth file in the credentials directory. A joined node still loses its logs if that whole directory is replaced while the node is down, or is read-only. It logs a warning for the latter.
