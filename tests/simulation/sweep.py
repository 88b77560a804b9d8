"""Runs seeds of callcap-simulate, groups the failures by kind and counts the paths that were reached."""

import argparse
import json
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = ROOT / os.environ.get("CALLCAP_BUILD_DIRECTORY", "build") / "callcap-simulate"
REQUIRED_PATHS_FILE = Path(__file__).with_name("required_paths.txt")
# A sweep of this size reaches every required path.
MIN_COVERING_SEED_COUNT = 5000
MAX_WITHHELD_SHARE = 0.001
SEED_TIMEOUT_SECONDS = int(os.environ.get("CALLCAP_SEED_TIMEOUT_SECONDS", 1800))
LISTED_SEED_COUNT = 8

Result = dict[str, Any]


def run_seed(seed: int, arguments: Sequence[str] = ()) -> Result:
    start_time = time.monotonic()
    result: Result = {"seed": seed}
    try:
        process = subprocess.run([str(PROGRAM), *arguments, str(seed)], cwd=ROOT, capture_output=True,
                                 text=True, timeout=SEED_TIMEOUT_SECONDS)
        if process.returncode in (0, 1) and process.stdout:
            result = json.loads(process.stdout)
        else:
            result["violations"] = [f"crash: exit status {process.returncode}: {process.stderr[-500:]}"]
    except subprocess.TimeoutExpired:
        result["violations"] = [f"timeout: no result after {SEED_TIMEOUT_SECONDS} s"]
    return result | {"elapsed_seconds": time.monotonic() - start_time}


def is_drawn(arguments: Sequence[str]) -> bool:
    return set(arguments) <= {"--dedicated"}


def draw_plan(seed: int, arguments: Sequence[str] = ()) -> dict[str, Any]:
    command = [str(PROGRAM), *arguments, str(seed), "--print-plan"]
    plan: dict[str, Any] = json.loads(subprocess.check_output(command))
    return plan


def estimate_cost(seed: int) -> float:
    """Returns the virtual time for which nodes run."""
    faults = draw_plan(seed)["faults"]
    end = max(fault["start_seconds"] + fault["duration_seconds"] for fault in faults)
    return float(end - sum(fault["duration_seconds"] for fault in faults if fault["kind"] == "blackout"))


def run_seeds(seeds: Sequence[int], arguments: Sequence[str] = (),
              job_count: int | None = None) -> Iterator[Result]:
    """Yields the results in order of completion. The longest drawn plans start first."""
    with ThreadPoolExecutor(job_count or len(os.sched_getaffinity(0))) as pool:
        if is_drawn(arguments):
            seeds = [seed for _, seed in sorted(zip(pool.map(estimate_cost, seeds), seeds), reverse=True)]
        for future in as_completed([pool.submit(run_seed, seed, arguments) for seed in seeds]):
            yield future.result()


def get_kind(violation: str) -> str:
    return violation.partition(":")[0]


def sum_field(results: Sequence[Result], name: str) -> float:
    return float(sum(result.get(name, 0) for result in results))


def count_paths(results: Sequence[Result]) -> Counter[str]:
    """Returns the number of seeds that reached each path."""
    return Counter(path for result in results for path in result.get("path_counts", {}))


def list_failures(results: Sequence[Result], max_withheld_share: float = MAX_WITHHELD_SHARE) -> list[str]:
    """Returns one description for each kind of violation, the most frequent first."""
    examples_by_kind: dict[str, dict[int, str]] = defaultdict(dict)
    for result in sorted(results, key=lambda result: (len(result.get("faults", [])), result["seed"])):
        for violation in result["violations"]:
            examples_by_kind[get_kind(violation)].setdefault(result["seed"], violation)
    failures = [f"{kind} in {len(examples)} seeds: "
                f"{' '.join(map(str, list(examples)[:LISTED_SEED_COUNT]))}\n"
                f"    {next(iter(examples.values()))[:600]}"
                for kind, examples in sorted(examples_by_kind.items(), key=lambda item: -len(item[1]))]
    observation_count = max(sum_field(results, "observation_count"), 1)
    withheld_share = sum_field(results, "withheld_observation_count") / observation_count
    if withheld_share > max_withheld_share:
        failures.append(f"{withheld_share:.3%} of the observations are withheld without an outage")
    return failures


def print_summary(results: Sequence[Result], lists_paths: bool, requires_paths: bool) -> bool:
    """Returns True if the sweep has passed."""
    path_counts = count_paths(results)
    if lists_paths:
        for path, seed_count in sorted(path_counts.items()):
            print(f"{seed_count:8} {path}")
    failures = list_failures(results)
    if requires_paths:
        failures += [f"no seed reached the path \"{path}\""
                     for path in REQUIRED_PATHS_FILE.read_text().splitlines() if path not in path_counts]
    for failure in failures:
        print(failure)
    print(f"{sum(bool(result['violations']) for result in results)} of {len(results)} seeds failed; "
          f"{sum_field(results, 'call_count'):.0f} calls, "
          f"{sum_field(results, 'observation_count'):.0f} observations, "
          f"{sum_field(results, 'withheld_observation_count'):.0f} withheld; "
          f"{sum_field(results, 'elapsed_seconds') / len(results):.1f} s per seed")
    return not failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--seeds", nargs=2, type=int, metavar=("FIRST", "LAST"))
    source.add_argument("--merge", nargs="+", type=Path, metavar="FILE", help="summarize earlier outputs")
    parser.add_argument("--jobs", type=int, help="concurrent processes; the default is the number of cores")
    parser.add_argument("--output", type=Path, default=Path(os.devnull), help="file for all results")
    parser.add_argument("--list-paths", action="store_true", help="print how many seeds reached each path")
    parser.add_argument("arguments", nargs="*", help="arguments of callcap-simulate, after --")
    options = parser.parse_args()
    results = [json.loads(line) for path in options.merge or [] for line in path.read_text().splitlines()]
    if options.seeds:
        with options.output.open("w") as output:
            first_seed, last_seed = options.seeds
            for result in run_seeds(range(first_seed, last_seed + 1), options.arguments, options.jobs):
                results.append(result)
                print(json.dumps(result), file=output, flush=True)
    requires_paths = len(results) >= MIN_COVERING_SEED_COUNT and not options.arguments
    return 0 if print_summary(results, options.list_paths, requires_paths) else 1


if __name__ == "__main__":
    sys.exit(main())
