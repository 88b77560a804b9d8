"""Process, network, clock and etcd faults on each role. None of them may lose a packet."""

import functools
import json
import signal
import time

import pytest
from fault_support import (
    SINGLE_PATH,
    TARGET_NODES,
    assert_only_lossy_faults_leave_gaps,
    assert_promises_hold,
    separate_roles,
)

from tools.harness.cluster import start_cluster
from tools.harness.faults.machine import WallClock, stop_node
from tools.harness.faults.network import partition_node
from tools.harness.faults.run import BASE_SCENARIO, start_fault_run
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live

SCENARIO = {**BASE_SCENARIO, **SINGLE_PATH, "seed": 41, "duration_seconds": 160}
# The rings of a relay with 2,000 calls hold about 3 s.
DOWNTIME_SECONDS = 2
# Long enough for a mirror to be replaced, and to start a takeover.
LONG_FAULT_SECONDS = 6
PARTITIONS = {"partition": ("input", "output"), "no input": ("input",), "no output": ("output",)}


def step_clocks(run, clocks):
    for node_name, offset_seconds in {"proxy1": 3600, "relay1": -3600, "index1": 90, "store1": -90}.items():
        with run.record_fault(5, "clock step", node_name):
            clocks[node_name].set_offset(offset_seconds)


def kill_and_restart(run, start_seconds, node_name):
    with run.record_fault(start_seconds, "SIGKILL", node_name):
        restart_time = time.monotonic() + DOWNTIME_SECONDS
        with stop_node(run.cluster, node_name):
            time.sleep(max(0, restart_time - time.monotonic()))


def pause_and_resume(run, start_seconds, node_name):
    with run.record_fault(start_seconds, "pause", node_name), run.cluster.pause_node(node_name):
        time.sleep(DOWNTIME_SECONDS if node_name == "relay1" else LONG_FAULT_SECONDS)


def partition_and_heal(name, run, start_seconds, node_name):
    with run.record_fault(start_seconds, name, node_name):
        with partition_node(run.cluster, node_name, PARTITIONS[name]):
            time.sleep(LONG_FAULT_SECONDS)


def restart_all_nodes_without_etcd(run, start_seconds):
    with run.record_fault(start_seconds, "SIGKILL", "etcd"):
        run.cluster.kill_node("etcd")
        for node_name in run.cluster.nodes:
            with run.record_fault(start_seconds, "SIGTERM", node_name):
                run.cluster.kill_node(node_name, signal.SIGTERM)
                run.cluster.start_node(node_name)
        run.playback.sleep_until(SCENARIO["duration_seconds"])
        run.cluster.start_process("etcd")


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("process_faults")
    schedule = [(kill_and_restart, 5), (pause_and_resume, 6)]
    schedule += [(functools.partial(partition_and_heal, name), 7.5) for name in PARTITIONS]
    with start_cluster(separate_roles(SCENARIO), log_directory=directory) as cluster:
        clocks = {node_name: WallClock(cluster, node_name) for node_name in TARGET_NODES}
        with start_fault_run(cluster, SCENARIO, directory) as run:
            # The next restart of each node steps its clock back.
            step_clocks(run, clocks)
            start_seconds = 12
            for inject_fault, interval_seconds in schedule:
                for node_name in TARGET_NODES:
                    inject_fault(run, start_seconds, node_name)
                    start_seconds += interval_seconds
            restart_all_nodes_without_etcd(run, start_seconds)
            run.check_promises()
            yield run


def test_promises_hold(run):
    assert_promises_hold(run)


def test_no_packet_is_lost(run):
    assert_only_lossy_faults_leave_gaps(run)


def test_cluster_becomes_healthy(run):
    def is_healthy():
        run.figures["status"] = json.loads(run.cluster.get_resource("index1", "/v1/status").body)
        return run.figures["status"]["is_healthy"]

    wait_until(is_healthy, "the cluster is healthy")
