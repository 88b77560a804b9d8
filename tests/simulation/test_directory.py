"""Transfers whose INVITE passes no node of the replaced dialog, in a cluster that uses the directory."""

import json

import pytest

from tests.simulation.sweep import list_failures, run_seed

SCENARIO = {
    "proxies": 4, "relays": 6, "gateways": 2, "capture_gateways": False, "concurrent_calls": 10,
    "duration_seconds": 50, "mean_talk_seconds": 8, "max_talk_seconds": 30, "packet_rate_divisor": 10,
    "clock_spread_ms": 80,
    "mix": {"transfer": 0.9, "transfer_via_other_proxy": 1, "second_proxy": 0, "outside_parent": 0.3},
}


def make_fault(kind, nodes, start, duration):
    return {"kind": kind, "nodes": nodes, "start_seconds": start, "duration_seconds": duration}


FAULTS = {
    "none": [],
    "replica_is_emptied": [make_fault("empty_disk", ["index1"], 10, 5)],
    "two_replicas_are_paused": [
        make_fault("pause", ["index1"], 10, 30), make_fault("pause", ["index2"], 15, 20)],
    "index_node_is_added_and_killed": [make_fault("added_node_and_kill", ["index1"], 10, 10)],
    "proxy_is_cut_off": [make_fault("partition", ["proxy1"], 5, 38)],
    "proxies_restart": [make_fault("kill", [f"proxy{number}"], 8 * number, 2) for number in range(1, 5)],
    "proxy_restarts_while_it_catches_up": [
        make_fault("partition", ["proxy1"], 5, 38), make_fault("kill", ["proxy1"], 46, 0.2)],
}


def run_plan(faults, directory):
    path = directory / "plan.json"
    path.write_text(json.dumps({"scenario": SCENARIO, "index_node_count": 4, "faults": faults}))
    return run_seed(1, [str(path), "--dedicated"])


@pytest.mark.parametrize("name", FAULTS)
def test_every_transfer_is_in_the_dump_of_its_call(name, tmp_path):
    result = run_plan(FAULTS[name], tmp_path)
    assert not list_failures([result])
    assert result["exact_call_count"] == result["call_count"] > 0


def test_call_has_a_gap_while_only_an_unreachable_node_has_its_transfer(tmp_path):
    assert not list_failures([run_plan([make_fault("partition", ["proxy1"], 5, 70)], tmp_path)])
