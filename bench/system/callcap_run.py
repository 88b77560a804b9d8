"""Measures a callcap cluster at its default settings."""

import re
from pathlib import Path

from bench.system.measurement import Measurement, measure_disk_bytes
from tools.harness.cluster import Cluster, JsonObject, add_service_nodes, start_cluster
from tools.harness.processes import get_cpu_seconds
from tools.harness.program import report_progress
from tools.harness.traffic import Playback, get_topology, list_calls, play_traffic

MIN_STORE_NODE_COUNT = 12
INDEX_NODE_COUNT = 3
BUSIEST_RELAY = "relay1"
# The other directories of a node hold logs, whose size does not grow with the retention period.
RETAINED_DIRECTORIES = ("segments", "index")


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
    playback.cluster.run_client("fetch", call_id, "--wait", "-o", playback.cluster.directory / "last.pcapng")


def measure_callcap(scenario: JsonObject, uncaptured_cpu_seconds: float, client_count: int) -> Measurement:
    topology = get_topology(scenario)
    store_count = max(0, MIN_STORE_NODE_COUNT - INDEX_NODE_COUNT - len(topology["nodes"]))
    topology = add_service_nodes(topology, INDEX_NODE_COUNT, store_count)
    with start_cluster(topology) as cluster, play_traffic(cluster, scenario) as playback:
        playback.sleep_until(0)
        initial_cpu = read_cpu_seconds(cluster)
        generator = playback.wait_for_end()
        relay_cpu_seconds = read_cpu_seconds(cluster)[BUSIEST_RELAY] - initial_cpu[BUSIEST_RELAY]
        relay_cores = relay_cpu_seconds / scenario["duration_seconds"]

        report_progress("Waiting until the last call is sealed")
        wait_for_last_seal(playback)
        cpu_seconds = {name: total - initial_cpu[name] for name, total in read_cpu_seconds(cluster).items()}
        disk_bytes = measure_disk_use(cluster)

        report_progress("Fetching and checking every call")
        details = {
            "node_count": len(cluster.nodes),
            "cpu_seconds_by_process": cpu_seconds,
            "disk_bytes": disk_bytes,
            "busiest_relay_cores": relay_cores,
            "busiest_relay_memory_bytes": read_peak_memory_bytes(cluster.nodes[BUSIEST_RELAY].get_pid()),
            "check": playback.check_calls(client_count=client_count),
        }
    retained_bytes = sum(disk_bytes[name] for name in RETAINED_DIRECTORIES)
    return Measurement(
        "callcap", generator, uncaptured_cpu_seconds, sum(cpu_seconds.values()), retained_bytes, details
    )
