"""Runs a fixed set of seeds. tests.simulation.sweep runs any others."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.simulation.sweep import (
    MAX_WITHHELD_SHARE,
    count_paths,
    list_failures,
    run_seed,
    run_seeds,
    sum_field,
)

PLAN_DIRECTORY = Path(__file__).with_name("plans")
ORDINARY_CALLS = "tests/simulation/ordinary_calls.json"
DIFFICULT_CALLS = "tests/simulation/difficult_calls.json"
ALL_FEATURES = "tools/scenarios/all_features.json"
B2BUAS_AND_FAILURES = "tools/scenarios/b2buas_and_failures.json"
# By seed, for the fixed plans that exist to test a stream which must be withheld.
WITHHELD_SHARE_LIMITS = {113900: 0.004, 511161: 0.015, 1010715: 0.005, 3010864: 0.009, 4006782: 0.006}


def run_passing_seeds(seeds, *arguments):
    results = sorted(run_seeds(seeds, arguments), key=lambda result: result["seed"])
    failures = list_failures(results)
    assert not failures, "\n".join([f"replay with: callcap-simulate {' '.join(arguments)} SEED", *failures])
    assert sum_field(results, "call_count") > 0
    return results


def test_invariants_hold_under_drawn_plans():
    path_counts = count_paths(run_passing_seeds(range(1, 201)))
    for path in ["multiple failure", "fault longer than 1 hour", "blackout longer than 3 days",
                 "answer: not_found after deletion", "answer: not_found after expiry", "new revision"]:
        assert path in path_counts


@pytest.mark.parametrize("scenario, seeds", [
    (ORDINARY_CALLS, range(1, 151)),
    (DIFFICULT_CALLS, range(1, 151)),
    (B2BUAS_AND_FAILURES, range(1, 11)),
    (ALL_FEATURES, [*range(1, 21), *range(21, 151, 5)]),
])
def test_promises_hold_under_sequential_faults(scenario, seeds):
    run_passing_seeds(seeds, scenario)


@pytest.mark.parametrize("seeds, arguments", [
    (range(1, 61), []),
    (range(1, 21), [DIFFICULT_CALLS]),
    (range(1, 6), [ALL_FEATURES]),
    (range(1, 4), [B2BUAS_AND_FAILURES]),
    (range(1, 4), [B2BUAS_AND_FAILURES, "--fault-count", "0"]),
    (range(1, 11), [ORDINARY_CALLS, "--overload"]),
    (range(1, 6), [ORDINARY_CALLS, "--sniffer-faults"]),
])
def test_promises_hold_with_least_privilege(seeds, arguments):
    assert "alert: peer_refused" not in count_paths(run_passing_seeds(seeds, *arguments, "--dedicated"))


def test_promises_hold_under_frequent_faults_of_sniffers():
    run_passing_seeds(range(1, 151, 15), ORDINARY_CALLS, "--sniffer-faults")


@pytest.mark.parametrize("scenario", [ORDINARY_CALLS, DIFFICULT_CALLS])
def test_promises_hold_under_overload_and_faults(scenario):
    assert sum_field(run_passing_seeds(range(1, 151, 5), scenario, "--overload"), "shed_call_count") > 0


def test_each_call_is_exact_or_not_captured_under_overload():
    results = run_passing_seeds(range(1, 11), ORDINARY_CALLS, "--overload", "--fault-count", "0")
    assert sum_field(results, "exact_call_count") == sum_field(results, "call_count")
    assert sum_field(results, "shed_call_count") > 0


def test_invariants_hold_under_fixed_plans():
    """The plan NAME.1.5.json runs with the seeds 1 and 5."""
    runs = [(int(seed), [str(path)])
            for path in sorted(PLAN_DIRECTORY.glob("*.*.json")) for seed in path.name.split(".")[1:-1]]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(run_seed, *zip(*runs)))
    failures = [f"callcap-simulate {path} {seed}: {failure}"
                for (seed, [path]), result in zip(runs, results)
                for failure in list_failures([result], WITHHELD_SHARE_LIMITS.get(seed, MAX_WITHHELD_SHARE))]
    assert not failures, "\n".join(failures)
    assert all(result["call_count"] > 0 for result in results)


def test_call_without_end_or_media_is_sealed_after_4_hours():
    results = run_passing_seeds([1], "tests/simulation/plans/call_without_end_or_media.json")
    assert "end: dialog_timeout" in count_paths(results)


@pytest.mark.parametrize("seed, arguments", [
    pytest.param(700370, [ALL_FEATURES, "--fault-count", "0"], id="stale_rtcp_on_rtcp_attribute_port"),
    pytest.param(3, [DIFFICULT_CALLS, "--sniffer-faults"], id="unstored_sip_of_an_ended_leg"),
    pytest.param(700100, [ALL_FEATURES, "--sniffer-faults"], id="lookup_of_changing_call"),
])
def test_promises_hold_for_seed(seed, arguments):
    run_passing_seeds([seed], *arguments)


@pytest.mark.parametrize("arguments", [[], [DIFFICULT_CALLS]])
def test_seed_determines_the_whole_run(arguments):
    first, second = ({result["seed"]: result | {"elapsed_seconds": 0}
                      for result in run_seeds(range(1, 7), arguments)}
                     for _ in range(2))
    assert first == second
    assert all("dump_digest" in result for result in first.values())
