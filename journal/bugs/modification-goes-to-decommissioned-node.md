# The CLI sent a modification to a decommissioned node

**Found by** the storage tester, a model. The command exited with 1, although other URLs worked.

**Cause.** A modification goes to the first node that answers `/healthz`, and a decommissioned node does.

**Fix.** The CLI requests `/healthz?member=true`, which a decommissioned node answers with 503.

**Test.** `ApiTest.ClientSendsNoModificationToADecommissionedNode`.

**Cost.** One parameter, which release 0.3.0 ignores.
