# Where the disk key is kept

**Problem.** The key of the capture logs must outlast every new certificate, and must not be on the disk that it protects. Only `cluster.key` never changes, and no node has it, so `join` cannot derive from it.

| Option | Result |
|---|---|
| Derive it from the cluster's hash key, which every node has | Rejected. It needs no file, but that key has 64 bits, and its fingerprint is on the same disk |
| Give `cluster.key` to the issuers | Rejected. Existing issuers lack it, and the nodes that have already joined would still change their key once |
| Keep it in the data directory, encrypted with each `key.pem` in turn | Rejected. It fails if the certificate is replaced while the node is down |
| A file of its own in the credentials directory | Chosen. Its first content is the key that release 0.5.0 uses, so no log needs a migration |

The options were judged by reading, and only the last was built. An operator may replace the whole directory, so a node writes the file again each minute and when it stops.
