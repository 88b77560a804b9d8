# An installation deleted the objects of another with the same credentials

Found by the tester of the operator's tools, a model.

**Symptom.** A cluster with a retention of 8 minutes and a standalone node with one of 1 minute had certificates from one directory, and one bucket. The
node deleted the cluster's objects, and 20 of 20 calls were lost within their retention.

**Cause.** The key prefix follows from the credentials alone, and each listed object counted as the lister's own.

**Fix.** Each installation stores a claim with its retention under the prefix, before its first object. An object is deleted only after the longest claim.

I rejected three other designs without building them. An owner object needs a takeover after each restore, and a wrong takeover deletes data. An ID in the
catalog is copied by a test restore of a backup. An ID or retention in the key hides new objects from release 0.5.0, and protects no existing one. A
claim's ID may change without harm: the old claim then delays deletions, and an alert names it.

**Test.** `InstallationWithAShorterRetentionDeletesNoObjectOfAnother` and `OwnEarlierRetentionDelaysNoExpiry`.

**Cost.** One listing per store node and pass. The objects of the installation with the shorter retention stay longer, although their keys have expired.
An installation of release 0.5.0 neither writes nor reads claims. Two installations still abort each other's multipart uploads, which are then repeated.
