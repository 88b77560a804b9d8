"""Power loss and full, slow, old, empty and corrupt ext4 disks on each role."""

import contextlib
import os

import pytest
from assertions import assert_passed
from fault_support import (
    SINGLE_PATH,
    TARGET_NODES,
    assert_loss_is_bounded,
    assert_only_lossy_faults_leave_gaps,
    assert_promises_hold,
    separate_roles,
)

from tools.harness.cluster import start_cluster
from tools.harness.faults.disk import attach_loop_disk
from tools.harness.faults.machine import remove_rings, replace_machine, stop_node
from tools.harness.faults.network import set_link_state
from tools.harness.faults.run import BASE_SCENARIO, IS_FULL_SIZE, start_fault_run

pytestmark = [
    pytest.mark.live,
    pytest.mark.skipif(not os.path.exists("/dev/loop-control"), reason="the machine has no loop devices"),
]

SCENARIO = {**BASE_SCENARIO, **SINGLE_PATH, "seed": 42, "duration_seconds": 150}
FAULT_INTERVAL_SECONDS = 5.5


def cut_power(run, node_name, disk):
    run.figures[f"{node_name}_failure_times"] = set_link_state(run.cluster, node_name, is_up=False)
    with disk.cut_power():
        run.cluster.kill_node(node_name)
    remove_rings(run.cluster, node_name)
    disk.save_snapshot()
    replace_machine(run.cluster, node_name)


def fill_disk(run, node_name, disk):
    disk.fill_space(5)


def stall_disk(run, node_name, disk):
    disk.stall_writes(0.3, 0.3, 0.8, 3)


def restore_old_disk(run, node_name, disk):
    with stop_node(run.cluster, node_name):
        disk.restore_snapshot()


def erase_disk(run, node_name, disk):
    with stop_node(run.cluster, node_name):
        disk.erase_files()


def corrupt_disk(run, node_name, disk):
    with stop_node(run.cluster, node_name):
        disk.corrupt_files()


def build_topology():
    topology = separate_roles(SCENARIO)
    if IS_FULL_SIZE:
        # Rewriting the files of a relay with 2,000 calls takes longer than the default ring lasts.
        relay = next(node for node in topology["nodes"] if node["name"] == "relay1")
        relay["options"] = [*relay.get("options", []), "--media-ring-size=1GiB"]
    return topology


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("disk_faults")
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(build_topology(), log_directory=directory))
        disks = {name: stack.enter_context(attach_loop_disk(cluster, name)) for name in TARGET_NODES}
        run = stack.enter_context(start_fault_run(cluster, SCENARIO, directory))
        start_seconds = 12
        for inject_fault in (cut_power, fill_disk, stall_disk, restore_old_disk, corrupt_disk, erase_disk):
            for node_name, disk in disks.items():
                loses_packets = inject_fault is cut_power
                with run.record_fault(start_seconds, inject_fault.__name__, node_name, loses_packets):
                    inject_fault(run, node_name, disk)
                start_seconds += FAULT_INTERVAL_SECONDS
        run.check_promises()
        yield run


def test_promises_hold(run):
    assert_promises_hold(run)


def test_only_power_loss_leaves_gaps(run):
    assert_only_lossy_faults_leave_gaps(run)


def test_relay_power_loss_loses_only_the_last_batches(run):
    assert_loss_is_bounded(run, "relay1", *run.figures["relay1_failure_times"])


def test_dumps_survive_the_loss_of_another_machine(run):
    expected_digest = run.check_calls("--sample", 100)["dump_digest"]
    run.cluster.destroy_node("index2")
    report = run.check_calls("--sample", 100)
    assert_passed(report)
    assert report["dump_digest"] == expected_digest
