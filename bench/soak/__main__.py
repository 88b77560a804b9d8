"""Runs a local cluster for many retention periods, and checks that its resource use stays flat."""

import argparse
import json
import statistics
from pathlib import Path

from bench.system.measurement import measure_disk_bytes
from tools.harness.cluster import Cluster, Response, add_dedicated_nodes, get_call_path, start_cluster
from tools.harness.processes import HarnessError
from tools.harness.program import report_progress, run_program
from tools.harness.traffic import Playback, get_topology, list_calls, play_traffic

RETENTION_SECONDS = 300
MAX_TALK_SECONDS = 90
SAMPLE_INTERVAL_SECONDS = 20
CHECK_INTERVAL_SECONDS = 120
SEAL_TIMEOUT_SECONDS = 65
# A call must be gone this long after its planned expiry, which allows for a late generator.
EXPIRY_MARGIN_SECONDS = 5
# Of a resource's mean in the last third of the run over its mean in the middle third.
MAX_GROWTH_RATIO = 1.15


def measure_resources(cluster: Cluster) -> dict[str, float]:
    directories = [node.data_directory for node in cluster.nodes.values()]
    processes = [Path(f"/proc/{node.get_pid()}") for node in cluster.nodes.values()]
    metrics = {name: cluster.get_metrics(name) for name in cluster.nodes}
    return {
        "disk_mb": measure_disk_bytes(directories) / 1e6,
        "index_disk_mb": measure_disk_bytes(directory / "index" for directory in directories) / 1e6,
        "file_count": sum(len(list(directory.rglob("*"))) for directory in directories),
        "descriptor_count": sum(len(list((process / "fd").iterdir())) for process in processes),
        "thread_count": sum(len(list((process / "task").iterdir())) for process in processes),
        **{f"{name}_mb": values["process_memory_bytes"] / 1e6 for name, values in metrics.items()},
        **{f"{name}_heap_mb": values["process_heap_bytes"] / 1e6 for name, values in metrics.items()},
    }


class RetentionChecker:
    """In each round, checks recent calls, keeps one and deletes one, and checks those of earlier rounds."""

    def __init__(self, playback: Playback) -> None:
        self.violations: list[str] = []
        self._playback = playback
        self._cluster = playback.cluster
        self._calls = sorted(list_calls(playback.scenario), key=lambda call: float(call["end_seconds"]))
        self._kept_dumps: dict[str, bytes] = {}
        self._deleted_call_ids: list[str] = []

    def run_round(self, seconds: float) -> None:
        sealed_until = seconds - SEAL_TIMEOUT_SECONDS
        self._check_recent_calls(sealed_until)
        sealed = [call["call_ids"][0] for call in self._calls if call["end_seconds"] < sealed_until]
        self._kept_dumps[sealed[-1]] = self._fetch_dump(sealed[-1]).body
        self._cluster.run_client("keep", sealed[-1])
        self._cluster.run_client("delete", sealed[-2])
        self._deleted_call_ids.append(sealed[-2])

        for call_id, dump in self._kept_dumps.items():
            if self._fetch_dump(call_id).body != dump:
                self.violations.append(f"at {seconds} s, the dump of the kept call {call_id} has changed")
        horizon = seconds - RETENTION_SECONDS - EXPIRY_MARGIN_SECONDS
        expired = [call["call_ids"][0] for call in self._calls if call["start_seconds"] < horizon]
        for call_id in self._deleted_call_ids + expired[-20:]:
            if call_id not in self._kept_dumps and (status := self._fetch_dump(call_id).status) != 404:
                self.violations.append(f"at {seconds} s, deleted or expired {call_id} has status {status}")

    def _fetch_dump(self, call_id: str) -> Response:
        return self._cluster.get_resource("index1", get_call_path(call_id) + "/pcapng")

    def _check_recent_calls(self, sealed_until: float) -> None:
        selection = ("--ended-after-seconds", sealed_until - 60, "--ended-before-seconds", sealed_until)
        report = self._playback.run_checker(*selection)
        report_progress(f"{report['exact_call_count']} of {report['call_count']} recent calls are exact")
        if not report["passed"]:
            self.violations.append(json.dumps(report))


def find_growth(samples: list[dict[str, float]]) -> list[str]:
    third = len(samples) // 3
    violations = []
    for name in samples[0]:
        values = [sample[name] for sample in samples]
        middle, last = statistics.mean(values[third:-third]), statistics.mean(values[-third:])
        report_progress(f"{name}: {middle:.1f} in the middle third, {last:.1f} in the last")
        if last > MAX_GROWTH_RATIO * middle:
            violations.append(f"{name} grew from {middle:.1f} to {last:.1f}")
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.soak", description=__doc__)
    parser.add_argument("--calls", type=int, default=150, help="concurrent calls")
    parser.add_argument("--minutes", type=int, default=30, help="duration; the first third is the warm-up")
    arguments = parser.parse_args()
    duration_seconds = 60 * arguments.minutes
    scenario = {
        "concurrent_calls": arguments.calls,
        "duration_seconds": duration_seconds,
        "max_talk_seconds": MAX_TALK_SECONDS,
        "clock_spread_ms": 80,
    }
    topology = add_dedicated_nodes(get_topology(scenario))
    samples = []
    with start_cluster(topology, [f"--retention={RETENTION_SECONDS}s"]) as cluster:
        with play_traffic(cluster, scenario) as playback:
            checker = RetentionChecker(playback)
            for seconds in range(SAMPLE_INTERVAL_SECONDS, duration_seconds + 1, SAMPLE_INTERVAL_SECONDS):
                playback.sleep_until(seconds)
                samples.append(measure_resources(cluster))
                print(json.dumps({"seconds": seconds, **samples[-1]}), flush=True)
                if seconds % CHECK_INTERVAL_SECONDS == 0:
                    checker.run_round(seconds)
    violations = checker.violations
    if duration_seconds >= 3 * RETENTION_SECONDS:
        violations += find_growth(samples)
    else:
        report_progress(f"Growth is not checked, because the warm-up is under {RETENTION_SECONDS} s")
    if violations:
        raise HarnessError("\n".join(violations))


if __name__ == "__main__":
    run_program(main)
