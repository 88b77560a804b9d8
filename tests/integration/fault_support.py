"""What the test_faults_*.py files share."""

from collections import Counter

from tools.harness.cluster import add_service_nodes
from tools.harness.faults.promises import parse_time
from tools.harness.faults.run import MAX_LOSS_SECONDS
from tools.harness.traffic import get_topology

MAX_GAP_SHARE = 0.001
SINGLE_PATH = {"proxies": 1, "relays": 1, "gateways": 1}
# In the topology of separate_roles, each of these nodes has one role.
TARGET_NODES = ("proxy1", "relay1", "index1", "store1")


def move_store_roles(scenario):
    """Leaves each voice machine only the sniffer role, and adds one store node for each."""
    sniffers = [{**node, "roles": ["sniffer"]} for node in get_topology(scenario)["nodes"]]
    return add_service_nodes({"nodes": sniffers}, store_count=len(sniffers))


def separate_roles(scenario):
    topology = move_store_roles(scenario)
    next(node for node in topology["nodes"] if node["name"] == "index1")["roles"] = ["index"]
    return topology


def assert_no_violation(run, allowed_kinds=()):
    violations = [violation for violation in run.violations if violation.kind not in allowed_kinds]
    examples = "\n".join({violation.kind: str(violation) for violation in violations}.values())
    counts = Counter(violation.kind for violation in violations)
    assert not counts, f"{examples}\nThe history and logs are in {run.output_directory}"
    assert run.figures["revision_count"] > 0
    assert run.figures["answer_counts"]["not_yet_sealed"] > 0


def assert_promises_hold(run, allowed_kinds=()):
    assert_no_violation(run, allowed_kinds)
    assert run.report["gap_share"] <= MAX_GAP_SHARE


def list_capture_gaps(answer):
    """Omits `ambiguous` gaps, which the traffic causes without any fault."""
    return [gap for gap in answer["gaps"] if gap["reason"] != "ambiguous"]


def assert_only_lossy_faults_leave_gaps(run):
    lossy_faults = [fault for fault in run.faults if fault.loses_packets]
    gaps_by_call = {
        call: list_capture_gaps(answer)
        for call, answer in run.final_answers.items()
        if answer["state"] == "sealed"
        and not any(fault.affects_call(call, run.get_lateness_seconds()) for fault in lossy_faults)
    }
    assert gaps_by_call
    assert [(call, gaps) for call, gaps in gaps_by_call.items() if gaps][:3] == []


def assert_loss_is_bounded(run, node_name, failure_time, latest_failure_time):
    """Each call that the node carried at its failure has a gap on it that starts shortly before then."""
    gap_starts = []
    for call, answer in run.final_answers.items():
        is_active = call.start + run.get_lateness_seconds() + 1 < failure_time < call.end - 1
        if is_active and node_name in call.nodes and answer["state"] == "sealed":
            ranges = [
                (parse_time(gap["start"]), parse_time(gap["end"]))
                for gap in answer["gaps"]
                if (gap["node"], gap["reason"]) == (node_name, "node_down")
            ]
            starts = [start for start, end in ranges if start - 0.1 < latest_failure_time < end]
            assert starts or any(gap["reason"] == "signaling_outage" for gap in answer["gaps"]), call
            gap_starts += starts
    loss_seconds = failure_time - min(gap_starts)
    run.figures[f"{node_name}_loss"] = {"call_count": len(gap_starts), "seconds": loss_seconds}
    assert loss_seconds <= MAX_LOSS_SECONDS
