"""A fault affects only the calls that pass the failed node. bench.blast_radius measures that live."""

import json

import pytest

from tests.simulation.sweep import list_failures, run_seed

MAX_AFFECTED_SHARE = 0.001
SCENARIO = {
    "proxies": 4, "relays": 10, "gateways": 6, "concurrent_calls": 150, "mean_talk_seconds": 4,
    "max_talk_seconds": 20, "duration_seconds": 50, "packet_rate_divisor": 5, "zipf_exponent": 0.3,
    "mix": {"unannounced_early_media": 0.1, "rejected_404": 0.05, "rejected_503": 0.05},
}


def make_fault(kind, node, start_seconds=10, duration_seconds=110):
    return {"kind": kind, "nodes": [node], "start_seconds": start_seconds,
            "duration_seconds": duration_seconds}


FAULTS = {
    "idle_gateway": [make_fault("power_loss", "gw6-standby")],
    "proxy": [make_fault("power_loss", "proxy4")],
    "rotation": [make_fault(kind, node, 10 + 13 * index, 12) for index, (kind, node) in enumerate(
        [("power_loss", "relay2"), ("partition", "proxy4"), ("kill", "gw5")])],
}


def make_plan(fault_name, scenario=SCENARIO):
    return {"scenario": scenario, "index_node_count": 3, "faults": FAULTS[fault_name]}


@pytest.mark.parametrize("fault_name", FAULTS)
def test_fault_leaves_the_calls_of_other_nodes_unaffected(fault_name, tmp_path):
    path = tmp_path / "plan.json"
    path.write_text(json.dumps(make_plan(fault_name)))
    result = run_seed(1, [str(path)])
    assert not list_failures([result])
    untouched_count = result["call_count"] - result["touched_call_count"]
    assert untouched_count > 500
    effects = result["effects_on_untouched_calls"]
    assert len(effects) < MAX_AFFECTED_SHARE * untouched_count, "\n".join(effects)
