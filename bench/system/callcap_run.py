"""Measures a callcap cluster at its default settings."""

import contextlib
import ctypes
import os
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.system.early_seals import EarlySealProbe
from bench.system.fleet_disk import measure_data_bytes, measure_index_bytes_per_call
from bench.system.measurement import Measurement, measure_disk_bytes, measure_steady_state
from tools.harness.cluster import Cluster, JsonObject, add_dedicated_nodes, add_service_nodes, start_cluster
from tools.harness.processes import HarnessError, get_cpu_seconds
from tools.harness.program import report_progress
from tools.harness.traffic import Playback, get_topology, list_calls, play_traffic

MIN_STORE_NODE_COUNT = 12
DEFAULT_INDEX_NODE_COUNT = 3
FINAL_EXIT_CODES = (0, 5)  # sealed and not_captured
BUSIEST_NODES = ("relay1", "proxy1", "index1")
# The other directories of a node hold logs, whose size does not grow with the retention period.
RETAINED_DIRECTORIES = ("segments", "index")
BPF_STATS_RUN_TIME = 0
PROGRAM_RUN_TIME = re.compile(r"prog_id:\s*(\d+)\s*run_time_ns:\s*(\d+)")


@dataclass(frozen=True)
class RunOptions:
    node_options: Sequence[str]
    index_count: int
    client_count: int
    sample_size: int  # 0 checks every call.
    is_combined: bool = False
    early_sample_size: int = 0  # For EarlySealProbe, whose lookups add to the CPU time.
    measures_fleet_disk: bool = False


@contextlib.contextmanager
def enable_bpf_statistics() -> Iterator[None]:
    """Makes the kernel time every BPF program, which adds two clock reads to each run."""
    descriptor = ctypes.CDLL("libbpf.so.1").bpf_enable_stats(BPF_STATS_RUN_TIME)
    if descriptor < 0:
        raise HarnessError(f"cannot enable BPF statistics: {os.strerror(-descriptor)}")
    try:
        yield
    finally:
        os.close(descriptor)


def read_hook_seconds(pid: int) -> float:
    """Returns the run time of the BPF programs that the process has open."""
    nanoseconds_by_program = {}
    for path in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):
            for program, nanoseconds in PROGRAM_RUN_TIME.findall(path.read_text()):
                nanoseconds_by_program[program] = int(nanoseconds)
    return sum(nanoseconds_by_program.values()) / 1e9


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


def add_benchmark_nodes(
    topology: JsonObject, index_count: int = DEFAULT_INDEX_NODE_COUNT, is_combined: bool = False
) -> JsonObject:
    if not is_combined:
        return add_dedicated_nodes(topology, index_count, MIN_STORE_NODE_COUNT)
    store_count = max(0, MIN_STORE_NODE_COUNT - index_count - len(topology["nodes"]))
    return add_service_nodes(topology, index_count, store_count)


def measure_callcap(scenario: JsonObject, options: RunOptions) -> Measurement:
    topology = add_benchmark_nodes(get_topology(scenario), options.index_count, options.is_combined)
    with (
        enable_bpf_statistics(),
        start_cluster(topology, options.node_options) as cluster,
        play_traffic(cluster, scenario) as playback,
    ):
        pids = {node.name: node.get_pid() for node in (cluster.etcd, *cluster.nodes.values())}
        probe = EarlySealProbe(playback, options.early_sample_size) if options.early_sample_size else None
        playback.sleep_until(0)
        initial_cpu_seconds = {name: get_cpu_seconds(pid) for name, pid in pids.items()}
        steady_state = measure_steady_state(playback, pids)
        busiest_nodes = {
            name: {
                "cores": steady_state.cpu_seconds_by_process[name] / steady_state.seconds,
                "memory_bytes": read_peak_memory_bytes(pids[name]),
            }
            for name in BUSIEST_NODES
        }
        generator = playback.wait_for_end()

        report_progress("Waiting until the last call is sealed")
        wait_for_last_seal(playback)
        cpu_seconds = {name: get_cpu_seconds(pid) - initial_cpu_seconds[name] for name, pid in pids.items()}
        hook_seconds = {name: read_hook_seconds(pid) for name, pid in pids.items()}
        if not hook_seconds[BUSIEST_NODES[0]]:
            raise HarnessError(f"the kernel reports no run time for the hook of {BUSIEST_NODES[0]}")
        disk_bytes = measure_disk_use(cluster)
        journal_directories = [node.data_directory / "index" / "journal" for node in cluster.nodes.values()]
        index_journal_bytes = measure_disk_bytes(journal_directories)

        report_progress("Fetching and checking the calls")
        details = {
            "node_count": len(cluster.nodes),
            "cpu_seconds_by_process": cpu_seconds,
            "hook_seconds_by_process": hook_seconds,
            "disk_bytes": disk_bytes,
            "index_journal_bytes": index_journal_bytes,  # Included in disk_bytes["index"].
            "data_chunk_bytes": measure_data_bytes(node.data_directory for node in cluster.nodes.values()),
            "busiest_nodes": busiest_nodes,
            "check": playback.check_calls("--sample", options.sample_size, client_count=options.client_count),
        }
        if probe:
            details["early_seals"] = probe.summarize_samples()
        if options.measures_fleet_disk:
            report_progress("Waiting until the index has flushed all calls")
            details["all_call_count"] = call_count = len(list_calls(playback.scenario))
            details["index_bytes_per_call"] = measure_index_bytes_per_call(cluster, call_count)
    retained_bytes = sum(disk_bytes[name] for name in RETAINED_DIRECTORIES)
    kernel_seconds, process_seconds = sum(hook_seconds.values()), sum(cpu_seconds.values())
    return Measurement(
        "callcap", generator, kernel_seconds, process_seconds, steady_state, retained_bytes, details
    )
