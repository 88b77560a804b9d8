"""Measures a callcap cluster at its default settings."""

import contextlib
import os
import re
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.system.measurement import Measurement, measure_disk_bytes, measure_uncaptured_generator
from tools.harness.cluster import Cluster, JsonObject, add_service_nodes, start_cluster
from tools.harness.processes import get_cpu_seconds
from tools.harness.program import report_progress
from tools.harness.traffic import Playback, get_topology, list_calls, play_traffic

MIN_STORE_NODE_COUNT = 12
DEFAULT_INDEX_NODE_COUNT = 3
FINAL_EXIT_CODES = (0, 5)  # sealed and not_captured
BUSIEST_NODES = ("relay1", "proxy1", "index1")
# The other directories of a node hold logs, whose size does not grow with the retention period.
RETAINED_DIRECTORIES = ("segments", "index")


@dataclass(frozen=True)
class RunOptions:
    node_options: Sequence[str]
    index_count: int
    client_count: int
    sample_size: int  # 0 checks every call.


def read_cpu_seconds(cluster: Cluster) -> dict[str, float]:
    etcd_pid = int(Path(cluster.description["etcd"]["pid_file"]).read_text().split()[0])
    pids = {"etcd": etcd_pid} | {name: node.get_pid() for name, node in cluster.nodes.items()}
    return {name: get_cpu_seconds(pid) for name, pid in pids.items()}


def read_peak_memory_bytes(pid: int) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def measure_disk_use(cluster: Cluster) -> dict[str, int]:
    data_directories = [node.data_directory for node in cluster.nodes.values()]
    sizes = {
        name: measure_disk_bytes(directory / name for directory in data_directories)
        for name in RETAINED_DIRECTORIES
    }
    return sizes | {"logs": measure_disk_bytes(data_directories) - sum(sizes.values())}


def wait_for_last_seal(playback: Playback) -> None:
    call_id = max(list_calls(playback.scenario), key=lambda call: float(call["end_seconds"]))["call_ids"][0]
    output_file = playback.cluster.directory / "last.pcapng"
    playback.cluster.run_client("fetch", call_id, "--wait", "-o", output_file, exit_codes=FINAL_EXIT_CODES)


def evict_page_cache(cluster: Cluster) -> None:
    for node in cluster.nodes.values():
        for path in node.data_directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def add_benchmark_nodes(topology: JsonObject, index_count: int = DEFAULT_INDEX_NODE_COUNT) -> JsonObject:
    store_count = max(0, MIN_STORE_NODE_COUNT - index_count - len(topology["nodes"]))
    return add_service_nodes(topology, index_count, store_count)


def count_observations(cluster: Cluster) -> float:
    sniffers = [name for name, node in cluster.nodes.items() if node.interface_names]
    return sum(cluster.get_metrics(name)["sniffer_observations_total"] for name in sniffers)


def measure_steady_state(playback: Playback) -> JsonObject:
    """Returns the CPU use in the second half of the traffic, and the peak memory of the busiest nodes."""
    cluster, duration = playback.cluster, playback.scenario["duration_seconds"]
    playback.sleep_until(duration / 2)
    initial_cpu, initial_count = read_cpu_seconds(cluster), count_observations(cluster)
    playback.sleep_until(duration)
    final_cpu, final_count = read_cpu_seconds(cluster), count_observations(cluster)
    busiest_nodes = {
        name: {
            "cores": (final_cpu[name] - initial_cpu[name]) / (duration / 2),
            "memory_bytes": read_peak_memory_bytes(cluster.nodes[name].get_pid()),
        }
        for name in BUSIEST_NODES
    }
    nanoseconds = 1e9 * (sum(final_cpu.values()) - sum(initial_cpu.values())) / (final_count - initial_count)
    return {"busiest_nodes": busiest_nodes, "steady_process_nanoseconds": nanoseconds}


def measure_callcap(scenario: JsonObject, options: RunOptions) -> Measurement:
    topology = get_topology(scenario)
    with (
        ThreadPoolExecutor(1) as pool,
        start_cluster(add_benchmark_nodes(topology, options.index_count), options.node_options) as cluster,
        play_traffic(cluster, scenario) as playback,
    ):
        playback.sleep_until(0)
        initial_cpu = read_cpu_seconds(cluster)
        steady_state = measure_steady_state(playback)
        generator = playback.wait_for_end()

        report_progress("Waiting until the last call is sealed, and sending the traffic with no capture")
        uncaptured = pool.submit(measure_uncaptured_generator, topology, scenario)
        wait_for_last_seal(playback)
        cpu_seconds = {name: total - initial_cpu[name] for name, total in read_cpu_seconds(cluster).items()}
        disk_bytes = measure_disk_use(cluster)

        report_progress("Fetching and checking the calls")
        details = {
            "node_count": len(cluster.nodes),
            "cpu_seconds_by_process": cpu_seconds,
            "disk_bytes": disk_bytes,
            **steady_state,
            "check": playback.check_calls("--sample", options.sample_size, client_count=options.client_count),
        }
    retained_bytes = sum(disk_bytes[name] for name in RETAINED_DIRECTORIES)
    return Measurement(
        "callcap", generator, uncaptured.result(), sum(cpu_seconds.values()), retained_bytes, details
    )
