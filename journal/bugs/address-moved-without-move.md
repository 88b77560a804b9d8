# A call had `address_moved` gaps on every node, without a move or a fault

**Found by** a simulation sweep, seed 6015090.

**Cause.** A withheld stream of the port's next call ran until the seal. The search for outages of the call's nodes extended 5 s beyond that stream, into time that no
node had published yet. Every node seemed to be down, and so to have possibly taken over an address.

**Fix.** The search ends with the call's window, for which the seal waits.

**Test.** `ManifestTest.UnpublishedTimeAfterTheWindowIsNoAddressMove`, and the plan `known-failures/6015090.json`.

**Cost.** None.
