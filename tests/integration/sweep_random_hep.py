"""Runs the scenarios of test_split_random_hep.py for a range of seeds, and prints each violation.

Usage: python3 -m sweep_random_hep FIRST_SEED COUNT [PROCESS_COUNT], with this directory and the repository's
root in PYTHONPATH.
"""

import multiprocessing
import sys
import tempfile
from collections import Counter
from pathlib import Path

from test_split_random_hep import Scenario, check_scenario, make_sweep_scenario


def get_category(scenario: Scenario) -> str:
    if scenario.has_constant_ids:
        return "one Call-ID and From tag"
    return "unique Call-IDs, " + ("wrong clock" if scenario.clock_offset else "right clock")


def run_seed(seed: int) -> tuple[str, Counter[str]]:
    scenario = make_sweep_scenario(seed)
    with tempfile.TemporaryDirectory() as directory:
        result = check_scenario(scenario, Path(directory))
    if result.violations:
        print(f"seed {seed}: {'; '.join(result.violations)}", flush=True)
    return get_category(scenario), Counter(scenarios=1, wrong=bool(result.violations),
                                           shed=bool(result.shed_names), packets=result.packet_count,
                                           kept=result.kept_count)


def main() -> int:
    first_seed, count, process_count = map(int, [*sys.argv[1:], "4"][:3])
    totals: dict[str, Counter[str]] = {}
    with multiprocessing.Pool(process_count) as pool:
        for category, counts in pool.imap_unordered(run_seed, range(first_seed, first_seed + count)):
            totals.setdefault(category, Counter()).update(counts)
    for category, counts in sorted(totals.items()):
        print(f"{category}: {counts['wrong']} of {counts['scenarios']} wrong, {counts['shed']} with shed "
              f"calls, {counts['kept'] / counts['packets']:.1%} of the packets kept")
    return any(counts["wrong"] for counts in totals.values())


if __name__ == "__main__":
    sys.exit(main())
