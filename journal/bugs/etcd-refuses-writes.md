# Writes that etcd refused were not reported

Found by the contracts tester, a model.

**Symptom.** With etcd over its space quota, a new address was never registered while status was healthy.

**Cause.** Only the watch set the connection status.

**Fix.** A failed write of the node's state raises `etcd_unreachable` until it succeeds. Address discovery captures the media
meanwhile.

**Test.** `test_membership.py::test_write_that_etcd_refuses_is_reported`.

**Cost.** None.
