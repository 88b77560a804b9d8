# Three machines with one loopback address looked like a healthy cluster

Found by the contracts tester, a model.

**Symptom.** With the packaged `listen`, one node answered for all three, and 10 of 10 sealed calls were lost with it.

**Cause.** RPC did not check which node answered, and equal endpoints were accepted.

**Fix.** RPC verifies the peer's name, which left such a cluster waiting without a message. A node now also exits if another has
its loopback endpoint.

**Test.** `test_membership.py::test_unusable_options_are_refused`.

**Cost.** None.
