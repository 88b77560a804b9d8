"""Measures on one machine what its node spends time on, and when it completes each phase of a slice."""

import http.client
import os
import re
import ssl
import time
import zlib
from collections import Counter, defaultdict
from pathlib import Path

from bench.fleet.machine import HTTP_PORT
from tools.harness.cluster import JsonObject

SLICE_SECONDS = 5
# No phase of a slice ends earlier after the slice.
FIRST_PHASE_SECONDS = 1.5
SAMPLE_SECONDS = 0.1
# A phase is complete at the last increase of its counter.
PHASE_COUNTERS = {"fragments_received": "store_fragments_total", "blocks_built": "store_blocks_total"}


class MetricsClient:
    """Reads the clients' variables."""

    def __init__(self, address: str) -> None:
        context = ssl.create_default_context(cafile=os.environ["CALLCAP_CA_FILE"])
        self._connection = http.client.HTTPSConnection(address, HTTP_PORT, context=context)

    def read_metrics(self) -> dict[str, float]:
        headers = {"Authorization": f"Bearer {os.environ['CALLCAP_TOKEN']}"}
        self._connection.request("GET", "/metrics", None, headers)
        text = self._connection.getresponse().read().decode()
        return {name: float(value) for name, value in re.findall(r"(?m)^callcap_(\w+) (\S+)$", text)}


def read_kernel_seconds(pid: int, directory: Path) -> dict[str, float]:
    """Returns the times of the process's threads, of the disk of `directory`, and of the machine's cores."""
    seconds: dict[str, float] = defaultdict(float)
    for file in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        running, runnable, _ = map(int, file.read_text().split())
        seconds["running"] += running / 1e9
        seconds["awaiting_core"] += runnable / 1e9
    tick_seconds = 1 / os.sysconf("SC_CLK_TCK")
    seconds["in_kernel"] = int(Path(f"/proc/{pid}/stat").read_text().split()[14]) * tick_seconds
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    seconds["machine_busy"] = (sum(ticks) - ticks[3] - ticks[4]) * tick_seconds
    seconds["machine_stolen"] = ticks[7] * tick_seconds
    device = directory.stat().st_dev
    disk_file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    seconds["disk_busy"] = int(disk_file.read_text().split()[9]) / 1e3
    return seconds


def measure_core_speed() -> float:
    """Returns the megabytes that one core compresses per CPU-second, to compare machines."""
    data = str(list(range(300_000))).encode()
    start = time.process_time()
    zlib.compress(data)
    return len(data) / 1e6 / (time.process_time() - start)


def measure_rates(address: str, pid: int, directory: Path, seconds: float) -> JsonObject:
    first = MetricsClient(address).read_metrics() | read_kernel_seconds(pid, directory)
    start = time.monotonic()
    time.sleep(seconds)
    metrics = MetricsClient(address).read_metrics()
    kernel_seconds = read_kernel_seconds(pid, directory)
    seconds = time.monotonic() - start
    counters = kernel_seconds | {name: value for name, value in metrics.items() if name.endswith("_total")}
    rates = {name: (value - first.get(name, 0)) / seconds for name, value in counters.items()}
    return {"rates": rates, "metrics": metrics}


def measure_phases(address: str, seconds: float) -> dict[str, dict[int, float]]:
    """Returns the seconds from the end of each slice to the end of each phase, by phase and slice number."""
    client = MetricsClient(address)
    phases: dict[str, dict[int, float]] = defaultdict(dict)
    previous = client.read_metrics()
    sample_counts: Counter[int] = Counter()
    end = time.monotonic() + seconds
    while time.monotonic() < end and "sniffer_publish_lag_seconds" in previous:
        time.sleep(SAMPLE_SECONDS)
        metrics = client.read_metrics()
        lag = metrics["sniffer_publish_lag_seconds"]
        if lag < previous["sniffer_publish_lag_seconds"]:
            phases["published"][round((time.time() - lag) / SLICE_SECONDS)] = lag
        delay = (lag - FIRST_PHASE_SECONDS) % SLICE_SECONDS + FIRST_PHASE_SECONDS
        slice_number = round((time.time() - delay) / SLICE_SECONDS)
        sample_counts[slice_number] += 1
        for phase, counter in PHASE_COUNTERS.items():
            if metrics.get(counter, 0) > previous.get(counter, 0):
                phases[phase][slice_number] = delay
        previous = metrics
    whole_slices = sorted(sample_counts)[1:-1]
    return {
        phase: {number: delay for number, delay in delays.items() if number in whole_slices}
        for phase, delays in phases.items()
    }


def profile_machine(address: str, log_directory: Path, directory: Path, seconds: float) -> JsonObject:
    """Measures rates for `seconds` and then phases for as long, because their samples cost the node CPU."""
    pid = int((log_directory / "node.pid").read_text())
    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    name = next(argument for argument in arguments if argument.startswith("--name=")).partition("=")[2]
    profile = {"name": name, "core_count": os.cpu_count(), **measure_rates(address, pid, directory, seconds)}
    return profile | {"phases": measure_phases(address, seconds), "core_speed": measure_core_speed()}
