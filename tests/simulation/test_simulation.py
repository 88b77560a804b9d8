"""Runs seeded fault schedules. CALLCAP_SIMULATION_SEEDS=FIRST-LAST selects other seeds."""

import json
import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
SCENARIOS = ["tests/simulation/ordinary_calls.json", "tests/simulation/difficult_calls.json"]
FIRST_SEED, LAST_SEED = map(int, os.environ.get("CALLCAP_SIMULATION_SEEDS", "1-150").split("-"))


def run_simulation(scenario, seed, *options):
    command = ["build/callcap-simulate", scenario, str(seed), *options]
    process = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert process.returncode == 0, f"replay with: {' '.join(command)}\n{process.stdout}{process.stderr}"
    return json.loads(process.stdout)


@pytest.mark.parametrize("scenario", SCENARIOS)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_promises_hold_under_faults(scenario, seed):
    result = run_simulation(scenario, seed)
    assert result["violations"] == []
    assert result["call_count"] > 0


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1, 5))
def test_promises_hold_under_overload_and_faults(seed):
    assert run_simulation(SCENARIOS[0], seed, "--overload")["violations"] == []


def test_each_call_is_exact_or_not_captured_under_overload():
    results = [run_simulation(SCENARIOS[0], seed, "--overload", "--fault-count", "0") for seed in range(1, 11)]
    assert [result["exact_call_count"] for result in results] == [result["call_count"] for result in results]
    assert any(result["call_count"] > 0 and result["shed_call_count"] > 0 for result in results)


@pytest.mark.parametrize("seed", range(1, 7))
def test_seed_determines_the_whole_run(seed):
    assert run_simulation(SCENARIOS[1], seed) == run_simulation(SCENARIOS[1], seed)
