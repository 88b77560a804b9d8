"""Checks the generator's packets with tshark, an independent parser."""

import json

import pytest
from assertions import assert_no_malformed_packet, read_fields

from tools.harness.processes import CALLCAP_TRAFFIC, run_command
from tools.harness.traffic import list_calls, run_traffic_command


@pytest.fixture(scope="module")
def scenario():
    features = json.loads(run_command(CALLCAP_TRAFFIC, "features").stdout)
    combinations = [[feature, *others] for feature in features for others in ([], ["ipv6", "rtpproxy"])]
    calls = [{"talk_seconds": 7, "features": combination} for combination in combinations]
    return {"concurrent_calls": 0, "scripted_calls": calls}


@pytest.fixture(scope="module")
def capture_file(scenario, tmp_path_factory):
    path = tmp_path_factory.mktemp("generator") / "traffic.pcap"
    run_traffic_command("generate", scenario, "--output-file", path)
    yield path
    path.unlink()


def test_no_packet_is_malformed(capture_file):
    assert_no_malformed_packet(capture_file)


def test_call_ids_match_ground_truth(scenario, capture_file):
    expected = {call_id for call in list_calls(scenario) for call_id in call["call_ids"]}
    assert set(read_fields(capture_file, "sip.Call-ID", "sip")) == expected


def test_only_offloaded_checksums_are_invalid(capture_file, tmp_path):
    run_traffic_command("generate", {"concurrent_calls": 0}, "--output-directory", tmp_path)
    nodes = json.loads((tmp_path / "topology.json").read_text())["nodes"]
    offloading_nodes = [node for node in nodes if node["name"].endswith("1")]
    expected = {interface["mac"] for node in offloading_nodes for interface in node["interfaces"]}
    assert set(read_fields(capture_file, "eth.src", "udp.checksum.status == 0")) == expected
    other_errors = "ip.checksum.status == 0 or icmp.checksum.status == 0 or icmpv6.checksum.status == 0"
    assert read_fields(capture_file, "frame.number", other_errors) == []
