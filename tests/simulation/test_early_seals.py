"""Every call has a client that requests its early seal, and checks each early revision."""

import pytest

from tests.simulation.sweep import count_paths
from tests.simulation.test_simulation import ALL_FEATURES, DIFFICULT_CALLS, ORDINARY_CALLS, run_passing_seeds


def test_clean_calls_are_sealed_early_without_faults():
    results = run_passing_seeds(range(1, 4), ORDINARY_CALLS, "--early-seals", "--fault-count", "0")
    assert count_paths(results)["early seal in time"] == len(results)


@pytest.mark.parametrize("seeds, arguments", [
    (range(1, 21), []),
    (range(1, 11), [DIFFICULT_CALLS, "--dedicated"]),
    (range(1, 11), [ORDINARY_CALLS, "--sniffer-faults"]),
    (range(1, 4), [ALL_FEATURES]),
])
def test_early_revisions_are_right_under_faults(seeds, arguments):
    path_counts = count_paths(run_passing_seeds(seeds, *arguments, "--early-seals"))
    assert "early seal" in path_counts and "revision after an early seal" in path_counts
