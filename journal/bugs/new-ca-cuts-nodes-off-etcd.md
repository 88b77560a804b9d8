# The documented replacement of the CA cut all nodes off from etcd

**Found by** a tester (a model) who followed the manual.

**Cause.** etcd reads its trusted certificates only at its start, and the manual restarted only the nodes. The test restarted every process in every pass, so it did not follow the manual.

**Fix.** The procedure restarts the etcd members in passes 1 and 3. Cross-signing the new CA would spare the restarts, but etcd would then keep trusting the old CA, whose key may be the reason for the rotation.

**Test.** `test_nodes_reach_etcd_after_the_manuals_ca_replacement` restarts only what each pass of the manual names.

**Cost.** Two restarts of each etcd member.
