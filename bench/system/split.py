"""Measures `callcap split` and other tools on one generated capture file."""

import argparse
import json
import os
import secrets
import tempfile
import time
from pathlib import Path

from bench.system.measurement import measure_disk_bytes
from bench.system.peer_runs import build_voipmonitor_command
from tools.harness.processes import CALLCAP, Argument, HarnessError, start_command
from tools.harness.program import run_program
from tools.harness.traffic import run_traffic_command


def measure_command(tool: str, command: list[Argument], output_directory: Path, packet_count: int) -> None:
    """Runs `command` in an empty network namespace, and empties the files that it wrote."""
    output_directory.mkdir()
    log_file = Path(f"{output_directory}.log")
    start = time.monotonic()
    with start_command("unshare", "--net", *command, log_file=log_file) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise HarnessError(f"{tool} failed:\n{log_file.read_text()}")
    print(
        f"{tool:12}{packet_count / (usage.ru_utime + usage.ru_stime):10,.0f} packets/CPU-second, "
        f"{time.monotonic() - start:.2f} s, {usage.ru_maxrss / 1024:,.0f} MiB resident, "
        f"{measure_disk_bytes([output_directory]) / 1e6:,.0f} MB written",
        flush=True,
    )
    # After a deletion, ext4 without a journal searches past the freed inodes for each file of the next tool.
    for path in filter(Path.is_file, output_directory.rglob("*")):
        os.truncate(path, 0)
    output_directory.rename(tempfile.mkdtemp(dir=output_directory.parent))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.system.split", description=__doc__)
    parser.add_argument("--calls", type=int, default=2000, help="concurrent calls")
    parser.add_argument("--seconds", type=int, default=15, help="duration of the traffic")
    parser.add_argument("--scenario", type=json.loads, default={}, help="JSON that overrides scenario keys")
    parser.add_argument("--baseline", type=Path, metavar="BINARY", help="also measure another callcap")
    parser.add_argument("--runs", type=int, default=3, help="alternating runs of each tool")
    parser.add_argument("--pcapsipdump", type=Path, metavar="BINARY", help="also measure pcapsipdump")
    parser.add_argument("--voipmonitor", type=Path, metavar="BINARY", help="also measure VoIPmonitor")
    arguments = parser.parse_args()
    seed = secrets.randbelow(10**9)
    scenario = {"seed": seed, "concurrent_calls": arguments.calls, "duration_seconds": arguments.seconds}
    with tempfile.TemporaryDirectory(prefix="callcap-") as directory:
        capture, output = Path(directory) / "capture.pcap", Path(directory) / "output"
        generator = run_traffic_command("generate", scenario | arguments.scenario, "--output-file", capture)
        packet_count = generator["observation_count"]
        print(f"{packet_count:,} packets, {capture.stat().st_size / 1e6:,.0f} MB, seed {seed}")
        commands: dict[str, list[Argument]] = {"callcap": [CALLCAP, "split", capture, "-o", output]}
        commands["tcpdump"] = ["tcpdump", "-Z", "root", "-r", capture, "-w", output / "copy.pcap"]
        if arguments.baseline:
            commands["baseline"] = [arguments.baseline, "split", capture, "-o", output]
        if arguments.pcapsipdump:
            commands["pcapsipdump"] = [arguments.pcapsipdump, "-f", "-r", capture, "-d", output / "%i.pcap"]
        if arguments.voipmonitor:
            command = build_voipmonitor_command(arguments.voipmonitor, "lo", output)
            commands["VoIPmonitor"] = [*command, "-r", capture]
        for _ in range(arguments.runs):
            for tool, command in commands.items():
                measure_command(tool, command, output, packet_count)


if __name__ == "__main__":
    run_program(main)
