"""A cluster built with ThreadSanitizer, under faults. It is too slow for the promises about time.

It has the combined layout, in which the threads of several roles share a process.
"""

import os
import re
import signal
import time
from pathlib import Path
from unittest import mock

import pytest
from fault_support import SINGLE_PATH, assert_no_violation

from tools.harness.cluster import Cluster, add_service_nodes, start_cluster
from tools.harness.faults.machine import destroy_machine, replace_machine, stop_node
from tools.harness.faults.network import partition_node, remove_interface
from tools.harness.faults.run import BASE_SCENARIO, RELAY_CALL_COUNT, start_fault_run
from tools.harness.processes import REPOSITORY_ROOT, has_exited
from tools.harness.traffic import get_topology

pytestmark = pytest.mark.live

BINARY = REPOSITORY_ROOT / "build-tsan" / "callcap"
SCENARIO = {
    **BASE_SCENARIO,
    **SINGLE_PATH,
    "seed": 44,
    "duration_seconds": 100,
    "concurrent_calls": max(15, RELAY_CALL_COUNT // 20),
}


def inject_faults(run):
    cluster = run.cluster
    start_seconds = 5
    for inject_fault in (stop_node, Cluster.pause_node, partition_node):
        for node_name in ("proxy1", "relay1", "index1"):
            with run.record_fault(start_seconds, inject_fault.__name__, node_name):
                with inject_fault(cluster, node_name):
                    time.sleep(6)
            cluster.run_client("status", exit_codes=(0, 1))
            cluster.run_client("search", exit_codes=(0, 1))
            start_seconds += 8
    with run.record_fault(78, "interface re-created", "gw1", loses_packets=True):
        time.sleep(1.2)  # The gap starts at the hook's previous verification.
        with remove_interface(cluster, "gw1", "core"):
            cluster.kill_node("etcd")
        time.sleep(2)
        cluster.start_process("etcd")
    for start_seconds, node_name in ((84, "relay1"), (94, "index2")):
        with run.record_fault(start_seconds, "replaced", node_name, loses_packets=True):
            destroy_machine(cluster, node_name)
            replace_machine(cluster, node_name)


@pytest.fixture(scope="module", autouse=True)
def suppress_library_reports():
    suppression_file = Path(__file__).with_name("thread_sanitizer_suppressions.txt")
    with mock.patch.dict(os.environ, TSAN_OPTIONS=f"suppressions='{suppression_file}'"):
        yield


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    assert BINARY.exists(), f"{BINARY} does not exist: run `make build-tsan`"
    directory = tmp_path_factory.mktemp("thread_sanitizer")
    topology = add_service_nodes(get_topology(SCENARIO))
    with start_cluster(topology, log_directory=directory, binary=BINARY) as cluster:
        with start_fault_run(cluster, SCENARIO, directory) as run:
            inject_faults(run)
            run.check_promises()
        for node in cluster.nodes.values():
            assert not has_exited(node.get_pid()), f"{node.name} has crashed"
            cluster.kill_node(node.name, signal.SIGTERM)
    return run


def test_sanitizer_reports_nothing(run):
    for node_name in run.cluster.nodes:
        log = (run.output_directory / f"{node_name}.log").read_text()
        assert re.findall(r".*ThreadSanitizer.*", log) == [], f"see {run.output_directory}/{node_name}.log"


def test_no_answer_is_wrong(run):
    assert_no_violation(run, allowed_kinds=("late_seal", "slow_answer", "unavailable", "shed_call"))
