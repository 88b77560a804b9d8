# A new CA voided the deletion log

**Found by** a tester (a model). After the documented rotation, a restore beside one observer revived 10 of 10 deleted calls and a revoked token.

**Cause.** The signatures of the old CA no longer verified. Their entries were dropped silently, and the observer still counted.

**Fix.** An index node logs an endorsement of each signer's certificate from another CA than its own, and a replica reads those first. An observer with a signature of an unknown CA does not count, and the status says so.
Signing every entry again was rejected: it needs up to 2 million signatures and a way to replace them on each observer. An entry that two observers vouch for loses their certificate, or one of them could get a forged one endorsed.

**Test.** `NewAuthorityTest`.

**Cost.** An entry per signer and CA. A stolen key of an old index node, together with a present observer, can still forge an entry. That takes two nodes, as before.
