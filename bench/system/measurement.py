"""What all capture tools are measured by."""

import contextlib
import json
import re
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path

from tools.harness.cluster import Cluster, JsonObject, add_service_nodes, start_cluster
from tools.harness.processes import get_cpu_seconds, run_command
from tools.harness.traffic import Playback, play_traffic


@dataclass
class SteadyState:
    """The second half of the traffic, which excludes a tool's start and its time after the last packet."""

    seconds: float
    observation_count: int
    cpu_seconds_by_process: dict[str, float]
    byte_counts: dict[str, int]  # As count_bytes returns them.


@dataclass
class Measurement:
    """The cost of capturing the traffic that `generator`, a report of `callcap-traffic play`, describes."""

    tool: str
    generator: JsonObject
    kernel_cpu_seconds: float
    process_cpu_seconds: float
    steady_state: SteadyState | None
    disk_bytes: int
    details: JsonObject = field(default_factory=dict)

    def summarize_costs(self) -> JsonObject:
        process_nanoseconds = 1e9 * self.process_cpu_seconds / self.generator["observation_count"]
        kernel_nanoseconds = 1e9 * self.kernel_cpu_seconds / self.generator["observation_count"]
        costs = {
            "tool": self.tool,
            "disk_bytes_per_wire_byte": self.disk_bytes / self.generator["wire_bytes"],
            "observations_per_cpu_second": 1e9 / (process_nanoseconds + kernel_nanoseconds),
            "process_nanoseconds": process_nanoseconds,
            "kernel_nanoseconds": kernel_nanoseconds,
            "generator": self.generator,
        }
        if steady := self.steady_state:
            steady_nanoseconds = 1e9 * sum(steady.cpu_seconds_by_process.values()) / steady.observation_count
            costs["steady_process_nanoseconds"] = steady_nanoseconds
            costs["steady_observations_per_cpu_second"] = 1e9 / (steady_nanoseconds + kernel_nanoseconds)
            for name in ("sent", "written"):
                costs[f"{name}_bytes_per_wire_byte"] = steady.byte_counts[name] / steady.byte_counts["wire"]
        return costs | self.details


def list_link_statistics(cluster: Cluster, is_captured: bool) -> list[JsonObject]:
    """Returns the counters of the nodes' captured interfaces, or else of their management interfaces."""
    return [
        link["stats64"]
        for node in cluster.nodes.values()
        if node.interface_names or not is_captured
        for link in json.loads(run_command("ip", "-netns", node.namespace, "-json", "-stats", "link").stdout)
        if link["ifname"] in (node.interface_names if is_captured else ["management"])
    ]


def sum_captured_counter(cluster: Cluster, name: str) -> int:
    links = list_link_statistics(cluster, is_captured=True)
    return sum(link["rx"][name] + link["tx"][name] for link in links)


def count_observations(cluster: Cluster) -> int:
    return sum_captured_counter(cluster, "packets")


def read_written_bytes(pid: int) -> int:
    return int(re.findall(r"^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text(), re.MULTILINE)[0])


def count_bytes(cluster: Cluster, pids: Mapping[str, int]) -> dict[str, int]:
    """Returns the bytes on the captured interfaces, sent between the nodes, and written to disk."""
    return {
        "wire": sum_captured_counter(cluster, "bytes"),
        "sent": sum(link["tx"]["bytes"] for link in list_link_statistics(cluster, is_captured=False)),
        "written": sum(map(read_written_bytes, pids.values())),
    }


def measure_steady_state(playback: Playback, pids: Mapping[str, int]) -> SteadyState:
    duration = playback.scenario["duration_seconds"]
    playback.sleep_until(duration / 2)
    initial_cpu_seconds = {name: get_cpu_seconds(pid) for name, pid in pids.items()}
    initial_count = count_observations(playback.cluster)
    initial_bytes = count_bytes(playback.cluster, pids)
    playback.sleep_until(duration)
    cpu_seconds = {name: get_cpu_seconds(pid) - initial_cpu_seconds[name] for name, pid in pids.items()}
    observation_count = count_observations(playback.cluster) - initial_count
    final_bytes = count_bytes(playback.cluster, pids)
    byte_counts = {name: size - initial_bytes[name] for name, size in final_bytes.items()}
    return SteadyState(duration / 2, observation_count, cpu_seconds, byte_counts)


def measure_disk_bytes(directories: Iterable[Path]) -> int:
    """Returns the space that the filesystem has allocated to everything under `directories`."""
    total = 0
    for directory in directories:
        for path in directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                total += 512 * path.lstat().st_blocks
    return total


@contextlib.contextmanager
def create_interfaces(topology: JsonObject) -> Iterator[Cluster]:
    """Creates the namespaces and interfaces of `topology` without starting its nodes."""
    nodes = [{**node, "autostart": False} for node in topology["nodes"]]
    with start_cluster(add_service_nodes({"nodes": nodes})) as cluster:
        yield cluster


def measure_uncaptured_generator(topology: JsonObject, scenario: JsonObject) -> float:
    """Returns the CPU seconds that sending the traffic of `topology` takes while nothing captures it."""
    with create_interfaces(topology) as cluster, play_traffic(cluster, scenario) as playback:
        return float(playback.wait_for_end()["cpu_seconds"])
