# A node with a decommissioned name was ready

Found by the operator tester, a model.

**Symptom.** A machine that was installed again under a retired name answered `/readyz` with 200 and captured for nobody.

**Cause.** Nothing checked the flag at startup.

**Fix.** A new data directory is refused under a decommissioned name. A decommissioned node with its data still starts, so that
the data can be copied.

**Test.** `test_membership.py::test_decommission_outlasts_the_data_directory_and_a_restore_of_etcd`.

**Cost.** None.
