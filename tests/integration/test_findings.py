"""Compares the findings of `callcap split` with the labels of recorded and generated calls."""

import json
import os

import pytest

from tools.harness.processes import CALLCAP, CALLCAP_TRAFFIC, REPOSITORY_ROOT, run_command
from tools.harness.traffic import list_calls, load_scenario

DATA_DIRECTORY = REPOSITORY_ROOT / "tests/data/real-stack"
PORT_REUSE_KINDS = {"wrong_latch", "foreign_stream", "foreign_stream_forwarded"}
RECORDED_FAULTS = {
    "16ef51621cc6b38e": {"one_way_audio", "media_to_private_address", "icmp_unreachable"},
    "b1e30350431d84c4": {"one_way_audio", "icmp_unreachable", *PORT_REUSE_KINDS},
    "a13d0f10d0a29cb1": PORT_REUSE_KINDS,
}
# The generator causes these as side effects of other features, and does not label them.
UNLABELLED_KINDS = {"icmp_unreachable", "packet_loss", *PORT_REUSE_KINDS}


def split_calls(source, output_directory):
    run_command(CALLCAP, "split", source, "--output-directory", output_directory)
    return [json.loads(path.read_text()) for path in output_directory.glob("*.json")]


@pytest.mark.parametrize(
    "scenario", sorted(path.parent.name for path in DATA_DIRECTORY.glob("*/expected.json"))
)
def test_recorded_calls_have_exactly_their_faults(scenario, tmp_path):
    manifests = split_calls(DATA_DIRECTORY / scenario, tmp_path)
    assert len(manifests) >= 3
    for manifest in manifests:
        expected_kinds = RECORDED_FAULTS.get(manifest["call_ids"][0], set())
        assert {finding["kind"] for finding in manifest["findings"]} == expected_kinds, manifest["call_ids"]
        report = run_command(CALLCAP, "show", tmp_path / f"{manifest['id']}.pcapng").stdout
        assert all(text in report for text in ("proxy1", "INVITE", "offer", "BYE"))
        if "one_way_audio" in expected_kinds:
            finding = manifest["findings"][0]
            [hop] = [hop for hop in manifest["media_path"] if hop["is_broken"]]
            assert (finding["node"], finding["direction"]) == ("relay1", "callee_to_caller")
            assert (hop["sent"]["node"], hop["sent"]["interface"]) == ("relay1", "access")
            assert f"callee_to_caller, hop {hop['source']} -> {hop['destination']}" in report


def list_faults(call, faults, has_nodes):
    return {
        (
            call["call_ids"][0],
            call["to"],
            fault["kind"],
            "" if fault["kind"] == "no_audio" else fault["direction"],
            fault["node"] if has_nodes and not fault["kind"].endswith("_audio") else "",
        )
        for fault in faults
        if fault["kind"] not in UNLABELLED_KINDS
    }


@pytest.mark.parametrize("seed", os.environ.get("CALLCAP_FINDINGS_SEEDS", "1 2").split())
@pytest.mark.parametrize("has_nodes", [True, False], ids=["per_node", "single_file"])
def test_generated_calls_have_exactly_their_faults(seed, has_nodes, tmp_path):
    captures_gateways = int(seed) % 2 == 1
    scenario = load_scenario("all_features") | {"seed": int(seed), "capture_gateways": captures_gateways}
    option, name = ("--output-directory", "input") if has_nodes else ("--output-file", "input.pcap")
    run_command(CALLCAP_TRAFFIC, "generate", json.dumps(scenario), option, tmp_path / name)
    calls = list_calls(scenario)
    manifests = split_calls(tmp_path / name, tmp_path / "calls")
    for path in tmp_path.rglob("*.pcap*"):
        path.unlink()
    # Without a sniffer on the gateway, no node sees direct media.
    observable_calls = [call for call in calls if captures_gateways or "direct_media" not in call["features"]]
    expected = set().union(*(list_faults(call, call["faults"], has_nodes) for call in observable_calls))
    reported = set().union(
        *(list_faults(manifest, manifest["findings"], has_nodes) for manifest in manifests)
    )
    print(f"calls={len(calls)} expected={len(expected)} reported={len(reported)}")
    assert expected
    assert reported == expected
