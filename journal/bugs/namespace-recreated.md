# Capture never resumed in a re-created network namespace

**Found by** the sniffer tester, a model. After `--interface-namespace` was deleted and created again, 5 of 5 calls were `not_found`.

**Cause.** The node's netlink, packet and HEP sockets kept the old namespace, and it looked for the interfaces there.

**Fix.** The node restarts itself when the path names another namespace that has its interfaces. That replaces all three kinds of socket.

**Test.** `test_capture_resumes_in_a_recreated_namespace`.

**Cost.** The node's other roles restart too.
