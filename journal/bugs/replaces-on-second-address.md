# replaces-on-second-address

Found by the tester of the previous fixes, a model. If an INVITE with `Replaces` reached an SBC on another address than
the replaced leg had left from, both parties were mixed in one channel.

**Cause.** The replaced party was inferred from IP addresses.

**Fix.** The sniffer records which party the header's tags name (RFC 3891).

**Test.** `test_party_takes_the_side_that_replaces_names`.

**Cost.** The field `LegRecord.replaced_party`. Records of release 0.3.0 lack it, and are still judged by their
addresses.
