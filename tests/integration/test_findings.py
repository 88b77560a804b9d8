"""Compares the findings of `callcap split` with the labels of recorded and generated calls."""

import json

import pytest
from test_split_properties import split_and_check

from tools.harness.processes import CALLCAP, REPOSITORY_ROOT, run_command
from tools.harness.traffic import load_scenario

DATA_DIRECTORY = REPOSITORY_ROOT / "tests/data/real-stack"
PORT_REUSE_KINDS = {"wrong_latch", "foreign_stream", "foreign_stream_forwarded"}
RECORDED_FAULTS = {
    "16ef51621cc6b38e": {"one_way_audio", "media_to_private_address", "icmp_unreachable"},
    "b1e30350431d84c4": {"one_way_audio", "icmp_unreachable", *PORT_REUSE_KINDS},
    "a13d0f10d0a29cb1": PORT_REUSE_KINDS,
}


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


def test_audio_faults_are_found_in_a_single_file():
    findings = split_and_check(load_scenario("all_features"), is_single_file=True)["findings"]
    for kind in ("no_audio", "media_not_forwarded", "media_to_private_address"):
        assert min(findings[kind]["precision"], findings[kind]["recall"]) >= 0.99, findings[kind]
