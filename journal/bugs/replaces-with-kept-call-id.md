# replaces-with-kept-call-id

Found by the tester of the previous fixes, a model. Behind a B2BUA that keeps the Call-ID, `Replaces` mixed both parties
in one channel.

**Cause.** A leg's parent was found by its Call-ID alone, which gave the inbound leg.

**Fix.** The manifest names the parent by Call-ID and From tag.

**Test.** `test_party_takes_the_side_that_replaces_names`.

**Cost.** None.
