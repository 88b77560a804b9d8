"""Faults of a node's process, clock or whole machine."""

import contextlib
import signal
import struct
from collections.abc import Iterator

from tools.harness.cluster import Cluster
from tools.harness.faults.network import set_link_state
from tools.harness.processes import BUILD_DIRECTORY, CALLCAP, run_command


@contextlib.contextmanager
def stop_node(cluster: Cluster, node_name: str, signal_number: int = signal.SIGKILL) -> Iterator[None]:
    """Ends the node's process. On exit, starts it and waits until it is ready."""
    cluster.kill_node(node_name, signal_number)
    yield
    cluster.start_node(node_name)


def remove_rings(cluster: Cluster, node_name: str) -> None:
    """Removes the hooks and rings of a stopped node, as a reboot does."""
    if "sniffer" in cluster.nodes[node_name].roles:
        directory = cluster.directory / "bpf" / str(list(cluster.nodes).index(node_name))
        run_command(CALLCAP, "remove-hooks", "--bpf-directory", directory)


def destroy_machine(cluster: Cluster, node_name: str) -> tuple[float, float]:
    """Removes link, process, disk and rings, so that no peer gets a TCP reset. See set_link_state."""
    failure_times = set_link_state(cluster, node_name, is_up=False)
    cluster.destroy_node(node_name)
    remove_rings(cluster, node_name)
    return failure_times


def replace_machine(cluster: Cluster, node_name: str) -> None:
    """Starts an empty machine under the name of a destroyed one."""
    set_link_state(cluster, node_name, is_up=True)
    cluster.start_node(node_name)


class WallClock:
    """Controls the wall clock of a node. The constructor restarts the node with tools/clock_shim."""

    def __init__(self, cluster: Cluster, node_name: str) -> None:
        self._cluster = cluster
        self._node_name = node_name
        self._boot_count = 0
        self._offset_file = cluster.directory / f"{node_name}.clock"
        self._offset_file.write_bytes(struct.pack("q", 0))
        self._environment = {
            "LD_PRELOAD": str(BUILD_DIRECTORY.joinpath("libclock_shim.so").resolve(strict=True)),
            "CALLCAP_CLOCK_OFFSET_FILE": str(self._offset_file),
        }
        cluster.kill_node(node_name)
        cluster.start_node(node_name, self._environment)

    def start_after_reboot(self) -> None:
        """Starts the stopped node without its rings, in a time namespace that it takes for another boot."""
        remove_rings(self._cluster, self._node_name)
        self._boot_count += 1
        new_boot = ("unshare", "--time", "--fork", f"--boottime={self._boot_count}")
        arguments = ("cluster", "start-node", self._node_name, "--directory", self._cluster.directory)
        run_command(*new_boot, self._cluster.binary, *arguments, environment=self._environment)

    def set_offset(self, seconds: int) -> None:
        with self._offset_file.open("r+b") as file:
            file.write(struct.pack("q", seconds))
