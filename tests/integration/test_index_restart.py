"""The smallest cluster, which has no witnesses, with one dead machine and one restarted process."""

import signal
import time

import pytest

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live
# A new replica records on disk that it has caught up at its next maintenance step, which runs every 5 s.
MAINTENANCE_DELAY_SECONDS = 8


def test_restarted_replica_counts_beside_a_dead_peer():
    with start_cluster(add_service_nodes({"nodes": []})) as cluster:

        def has_quorum():
            return cluster.get_resource("index3", "/v1/tokens").status == 200

        time.sleep(MAINTENANCE_DELAY_SECONDS)
        cluster.kill_node("index1", signal.SIGKILL)
        for token_name, signal_number in (("first", signal.SIGTERM), ("second", signal.SIGKILL)):
            cluster.run_client("token", "create", token_name, "--scope", "admin")
            cluster.kill_node("index2", signal_number)
            cluster.start_process("index2")
            wait_until(has_quorum, "the index has a quorum", 30)
            assert token_name in cluster.run_client("token", "list").stdout
