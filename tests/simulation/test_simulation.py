"""Runs seeded fault schedules. CALLCAP_SIMULATION_SEEDS=FIRST-LAST selects other seeds."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
ORDINARY_CALLS = "tests/simulation/ordinary_calls.json"
DIFFICULT_CALLS = "tests/simulation/difficult_calls.json"
ALL_FEATURES = "tools/scenarios/all_features.json"
FIRST_SEED, LAST_SEED = map(int, os.environ.get("CALLCAP_SIMULATION_SEEDS", "1-150").split("-"))
SEEDS = range(FIRST_SEED, LAST_SEED + 1)
MAX_WITHHELD_SHARE = 0.001


def run_simulations(scenario, seeds, *options):
    def run_process(seed):
        command = ["build/callcap-simulate", scenario, str(seed), *options]
        return subprocess.run(command, cwd=ROOT, capture_output=True, text=True)

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        processes = list(pool.map(run_process, seeds))
    failures = [f"replay with: {' '.join(process.args)}\n{process.stdout}{process.stderr}"
                for process in processes if process.returncode != 0]
    assert not failures, "\n".join(failures)
    return [json.loads(process.stdout) for process in processes]


def sum_field(results, name):
    return sum(result[name] for result in results)


def assert_promises_hold(results):
    assert all(result["violations"] == [] and result["call_count"] > 0 for result in results)
    withheld_count = sum_field(results, "withheld_observation_count")
    assert withheld_count <= MAX_WITHHELD_SHARE * sum_field(results, "observation_count")


@pytest.mark.parametrize("scenario, step", [(ORDINARY_CALLS, 1), (DIFFICULT_CALLS, 1), (ALL_FEATURES, 5)])
def test_promises_hold_under_faults(scenario, step):
    assert_promises_hold(run_simulations(scenario, SEEDS[::step]))


def test_promises_hold_under_frequent_faults_of_sniffers():
    assert_promises_hold(run_simulations(ORDINARY_CALLS, SEEDS[::15], "--sniffer-faults"))


@pytest.mark.parametrize("scenario", [ORDINARY_CALLS, DIFFICULT_CALLS])
def test_promises_hold_under_overload_and_faults(scenario):
    results = run_simulations(scenario, SEEDS[::5], "--overload")
    assert_promises_hold(results)
    assert sum_field(results, "shed_call_count") > 0


def test_each_call_is_exact_or_not_captured_under_overload():
    results = run_simulations(ORDINARY_CALLS, range(1, 11), "--overload", "--fault-count", "0")
    assert sum_field(results, "exact_call_count") == sum_field(results, "call_count") > 0
    assert sum_field(results, "shed_call_count") > 0


def test_seed_determines_the_whole_run():
    assert run_simulations(DIFFICULT_CALLS, range(1, 7)) == run_simulations(DIFFICULT_CALLS, range(1, 7))
