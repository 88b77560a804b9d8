"""Seeded property tests: `callcap split` gives the right dump for every call of a random mix of features."""

import json
import os
import random
import tempfile
from pathlib import Path

import pytest
from assertions import assert_passed

from tools.harness.processes import CALLCAP, CALLCAP_TRAFFIC, run_command
from tools.harness.traffic import load_scenario, run_traffic_command

LABELLED_FINDING_KIND_COUNT = 8
SEED_COUNT = int(os.environ.get("CALLCAP_SEED_COUNT", 12))


def split_and_check(scenario, is_single_file=False):
    print("scenario:", json.dumps(scenario))
    with tempfile.TemporaryDirectory() as directory:
        capture, dumps = Path(directory) / "capture", Path(directory) / "dumps"
        output_option = "--output-file" if is_single_file else "--output-directory"
        run_traffic_command("generate", scenario, output_option, capture)
        run_command(CALLCAP, "split", capture, "--output-directory", dumps)
        options = ["--single-file"] if is_single_file else []
        return run_traffic_command("check", scenario, "--dump-directory", dumps, *options)


def draw_scenario(seed):
    generator = random.Random(seed)
    scenario = load_scenario("all_features")
    default_mix = json.loads(run_command(CALLCAP_TRAFFIC, "features").stdout)
    features = sorted({name for name, share in default_mix.items() if share} | set(scenario["mix"]))
    scenario["mix"].update({feature: 0.5 for feature in generator.sample(features, 8)})
    scenario.update({role: generator.randint(1, 3) for role in ("proxies", "relays", "gateways")})
    scenario.update(
        seed=seed,
        concurrent_calls=30,
        capture_gateways=generator.random() < 0.8,
        hop_delay_ms=generator.choice([0.05, 0.2, 5]),
    )
    return scenario


@pytest.mark.parametrize("is_single_file", [False, True])
def test_benchmark_mix_is_exact(is_single_file):
    report = split_and_check({"concurrent_calls": 100, "clock_spread_ms": 80}, is_single_file)
    assert_passed(report)
    assert report["exact_call_count"] == report["call_count"]


@pytest.mark.parametrize("is_single_file", [False, True])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_mix(seed, is_single_file):
    assert_passed(split_and_check(draw_scenario(seed), is_single_file))


@pytest.mark.parametrize("seed", range(1, 4))
def test_sparse_media_that_pauses_before_its_sdp(seed):
    mix = {"nat": 0.7, "media_before_sdp": 0.5, "fast_port_reuse": 0.8, "hidden_relay_control": 0.6}
    scenario = {"seed": seed, "concurrent_calls": 1000, "mean_talk_seconds": 6, "clock_spread_ms": 80}
    assert_passed(split_and_check({**scenario, "packet_rate_divisor": 50, "mix": mix}))


def test_call_that_lasts_hours():
    call = {"talk_seconds": 7300, "features": ["g729", "hold", "b2bua_suffix"]}
    report = split_and_check({"concurrent_calls": 0, "capture_gateways": False, "scripted_calls": [call]})
    assert_passed(report)
    assert report["exact_call_count"] == 1


def test_finding_precision_and_recall():
    scenario = {**load_scenario("all_features"), "concurrent_calls": 150}
    # A relay can latch to the wrong sender only on a port that has a stale one.
    scenario["mix"].update(stale_sender=1, fault_wrong_latch=0.25)
    report = split_and_check(scenario)
    assert_passed(report)
    findings = report["findings"]
    assert len(findings) == LABELLED_FINDING_KIND_COUNT
    for kind, score in findings.items():
        assert min(score["precision"], score["recall"]) >= 0.99, f"{kind}: {json.dumps(score, indent=1)}"
