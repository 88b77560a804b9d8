"""Destroyed machines, sniffer outages, re-created interfaces and changes of membership."""

import time

import pytest
from fault_support import (
    assert_loss_is_bounded,
    assert_only_lossy_faults_leave_gaps,
    assert_promises_hold,
    list_capture_gaps,
)

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.faults.machine import destroy_machine, remove_rings, replace_machine, stop_node
from tools.harness.faults.network import remove_interface
from tools.harness.faults.promises import Fault
from tools.harness.faults.run import BASE_SCENARIO, RELAY_CALL_COUNT, start_fault_run
from tools.harness.processes import wait_until
from tools.harness.traffic import get_topology

pytestmark = pytest.mark.live

# With this exponent, node 1 of each role carries 80% of the calls.
SCENARIO = {
    **BASE_SCENARIO,
    "seed": 43,
    "duration_seconds": 130,
    "zipf_exponent": 2,
    "concurrent_calls": RELAY_CALL_COUNT * 5 // 4,
}
ADDED_NODES = ("index4", "index5", "store3")


def build_topology():
    sniffers = [{**node, "roles": ["sniffer"]} for node in get_topology(SCENARIO)["nodes"]]
    nodes = add_service_nodes({"nodes": sniffers}, index_count=5, store_count=3)["nodes"]
    return {"nodes": [{**node, "autostart": node["name"] not in ADDED_NODES} for node in nodes]}


def interrupt_capture(run):
    with run.record_fault(10, "sniffer down", "proxy2", loses_packets=True), stop_node(run.cluster, "proxy2"):
        remove_rings(run.cluster, "proxy2")
        time.sleep(25)
    for start_seconds, node_name in ((42, "relay2"), (47, "gw2"), (52, "proxy2")):
        with run.record_fault(start_seconds, "interface re-created", node_name, loses_packets=True):
            time.sleep(1.2)  # The gap starts at the hook's previous verification.
            with remove_interface(run.cluster, node_name, "core"):
                time.sleep(3)
            time.sleep(1)  # The hook is attached again within 1 s.


def destroy_and_replace(run, start_seconds, node_name):
    with run.record_fault(start_seconds, "replaced", node_name, loses_packets=True):
        destroy_machine(run.cluster, node_name)
        time.sleep(5)
        replace_machine(run.cluster, node_name)


def is_drained(cluster, node_name, remaining_index_nodes):
    metrics = cluster.get_metrics(node_name)
    return metrics["index_shards"] == metrics["store_stored_bytes"] == 0 and not any(
        cluster.get_metrics(name)["index_catching_up_shards"] for name in remaining_index_nodes
    )


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("machine_faults")
    with start_cluster(build_topology(), log_directory=directory) as cluster:
        with start_fault_run(cluster, SCENARIO, directory) as run:
            interrupt_capture(run)
            for node_name in ADDED_NODES:
                with run.record_fault(58, "added", node_name):
                    cluster.start_node(node_name)
            for start_seconds, node_name in ((65, "store1"), (75, "gw2"), (85, "proxy2")):
                destroy_and_replace(run, start_seconds, node_name)
            with run.record_fault(95, "destroyed and decommissioned", "index1"):
                destroy_machine(cluster, "index1")
                time.sleep(5)
                cluster.run_client("decommission", "index1", "--url", cluster.nodes["index3"].url)
            with run.record_fault(110, "decommissioned", "index2"):
                cluster.run_client("decommission", "index2", "--url", cluster.nodes["index3"].url)
            run.playback.sleep_until(122)
            failure_time, _ = run.figures["relay1_failure_times"] = destroy_machine(cluster, "relay1")
            run.faults.append(Fault("destroyed", "relay1", failure_time, failure_time + 3600, True))
            run.check_promises()
            yield run


def test_promises_hold(run):
    assert_promises_hold(run)


def test_calls_that_no_failed_node_carried_have_no_gap(run):
    assert_only_lossy_faults_leave_gaps(run)


def test_destroyed_relay_loses_only_the_last_batches(run):
    assert_loss_is_bounded(run, "relay1", *run.figures["relay1_failure_times"])


def test_proxy_outage_is_named_by_its_calls(run):
    outage = run.faults[0]
    answers = [
        answer
        for call, answer in run.final_answers.items()
        if "proxy2" in call.nodes and outage.start + 1 < call.start < outage.start + 20
    ]
    missed = [answer for answer in answers if answer["state"] == "not_found"]
    sealed = [answer for answer in answers if answer["state"] == "sealed"]
    run.figures["proxy_outage"] = {"missed_call_count": len(missed), "sealed_call_count": len(sealed)}
    assert missed and sealed
    for answer in missed:
        assert "proxy2" in [listed["node"] for listed in answer["outages"][: answer["outage_count"]]]
    for answer in sealed:
        assert "proxy2" in [gap["node"] for gap in list_capture_gaps(answer)], answer


def test_decommissioned_node_hands_over_its_data(run):
    expected_digest = run.check_calls("--sample", 100)["dump_digest"]
    wait_until(lambda: is_drained(run.cluster, "index2", ("index3", "index4", "index5")), "index2 is empty")
    run.cluster.destroy_node("index2")
    assert run.check_calls("--sample", 100)["dump_digest"] == expected_digest
