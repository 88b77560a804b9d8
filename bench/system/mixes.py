"""Runs the system benchmark on the three traffic mixes concurrently, and prints a short summary of each.

All arguments are passed to `python3 -m bench.system`.
"""

import contextlib
import json
import sys
import tempfile
from pathlib import Path

from bench.system.fleet_disk import format_fleet_disk
from tools.harness.cluster import JsonObject
from tools.harness.processes import HarnessError, start_command
from tools.harness.program import run_program

MIXES = ("first", "carrier", "dialer")


def format_summary(report: JsonObject) -> str:
    scenario, result = report["scenario"], report["results"][0]
    check, generator, relay = result["check"], result["generator"], result["busiest_nodes"]["relay1"]
    counts = [f"{name} {count}" for name, count in check.items() if name.endswith("_count") and count]
    disk_ratio = result["disk_bytes_per_wire_byte"]
    journal_ratio = result["index_journal_bytes"] / generator["wire_bytes"]
    lines = (
        f"{scenario['base_mix']} mix, seed {scenario['seed']}: {check['verdict']}",
        f"{', '.join(counts)}, {check['gap_share']:.4%} in gaps",
        f"{generator['observation_count']:,} observations, up to {generator['max_lateness_ms']:.0f} ms late",
        f"Per wire byte: disk {disk_ratio:.4f}, without the index journal {disk_ratio - journal_ratio:.4f}, "
        f"sent {result['sent_bytes_per_wire_byte']:.3f}, written {result['written_bytes_per_wire_byte']:.3f}",
        f"Fleet disk per wire byte: {format_fleet_disk(result)}",
        f"Observations/CPU-second: {result['steady_observations_per_cpu_second']:,.0f} in the second half, "
        f"{result['observations_per_cpu_second']:,.0f} in the whole run",
        f"Process ns {result['steady_process_nanoseconds']:.0f} and {result['process_nanoseconds']:.0f}, "
        f"hook ns {result['kernel_nanoseconds']:.0f}",
        f"relay1: {relay['cores']:.3f} cores in the process, "
        f"{result['hook_seconds_by_process']['relay1'] / scenario['duration_seconds']:.3f} in the hook, "
        f"{relay['memory_bytes'] / 2**20:.0f} MiB",
        f"Fetch p99 {(check['fetch_seconds'] or {}).get('p99', float('nan')):.3f} s, "
        f"longest seal delay {(check['seal_delay_seconds'] or {}).get('max', float('nan')):.1f} s",
    )
    return "\n  ".join(lines)


def main() -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="callcap-")))
        command = (sys.executable, "-m", "bench.system", "--no-tcpdump", *sys.argv[1:])
        processes = {}
        for mix in MIXES:
            options = ("--mix", mix, "--output-file", directory / f"{mix}.json")
            log_file = directory / f"{mix}.log"
            processes[log_file] = stack.enter_context(start_command(*command, *options, log_file=log_file))
            # SIGTERM lets the benchmark remove its cluster, which the SIGKILL of start_command would not.
            stack.callback(processes[log_file].wait)
            stack.callback(processes[log_file].terminate)
        for log_file, process in processes.items():
            process.wait()
            if (report_file := log_file.with_suffix(".json")).exists():
                print(format_summary(json.loads(report_file.read_text())), flush=True)
            if process.returncode:
                print(f"{log_file.stem} mix: FAILED\n{log_file.read_text()}", flush=True)
    if any(process.returncode for process in processes.values()):
        raise HarnessError("a run that is marked FAILED does not count")


if __name__ == "__main__":
    run_program(main)
