"""What all capture tools are measured by."""

import contextlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from tools.harness.cluster import Cluster, JsonObject, add_service_nodes, start_cluster
from tools.harness.traffic import play_traffic


@dataclass
class Measurement:
    """The cost of capturing the traffic that `generator`, a report of `callcap-traffic play`, describes."""

    tool: str
    generator: JsonObject
    uncaptured_generator_cpu_seconds: float
    process_cpu_seconds: float
    disk_bytes: int
    details: JsonObject = field(default_factory=dict)

    def summarize_costs(self) -> JsonObject:
        # The kernel runs tc filters and packet socket copies on the sending thread.
        kernel_seconds = self.generator["cpu_seconds"] - self.uncaptured_generator_cpu_seconds
        observation_count = self.generator["observation_count"]
        return {
            "tool": self.tool,
            "disk_bytes_per_wire_byte": self.disk_bytes / self.generator["wire_bytes"],
            "observations_per_cpu_second": observation_count / (self.process_cpu_seconds + kernel_seconds),
            "process_nanoseconds": 1e9 * self.process_cpu_seconds / observation_count,
            "kernel_nanoseconds": 1e9 * kernel_seconds / observation_count,
            "generator": self.generator,
            **self.details,
        }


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
