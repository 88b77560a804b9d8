# Media was lost on an address that a relay got while etcd was down

**Found by** the sniffer tester, a model. 2,400 of 2,425 packets were missing with no gap.

**Cause.** Only etcd distributed addresses, and the proxy took an address without an owner for one outside the cluster.

**Fix.** A node that carries media of a new address claims it in a message to all sniffers; see [address
ownership](../address-ownership.md).

**Test.** `AddressOwnership.MediaIsCapturedWhateverTheRegistrationsState`, for a registration that only its node knows.

**Cost.** One claim per new address to every sniffer, renewed every 30 s.
