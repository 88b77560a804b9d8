"""Injects the faults of one node, and measures when each began and ended."""

import contextlib
import random
import signal
import struct
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from tools.harness.cluster import Cluster
from tools.harness.faults.disk import LoopDisk
from tools.harness.faults.machine import remove_rings
from tools.harness.faults.network import partition_node, set_link_state
from tools.harness.processes import BUILD_DIRECTORY, HarnessError, has_exited, run_command

from ..plan import Clock, Fault, Plan
from .layout import ETCD, get_role

CLOCK_ERRORS_SECONDS = (-32 * 86400, -90, -3, 3, 90, 32 * 86400)
SNAPSHOT_AGE_SECONDS = 60
STALL_SECONDS = 4
PARTITION_HOOKS = {"partition": ("input", "output"), "one_way_partition": ("input",)}


class Machine:
    """A node with its own filesystems, wall clock and boot identity. The constructor restarts it."""

    def __init__(self, cluster: Cluster, name: str, stack: contextlib.ExitStack,
                 store_directories: Sequence[Path] = ()) -> None:
        self._cluster = cluster
        self._name = name
        self._boot_count = 0
        self.unexpected_exits: list[str] = []
        if name != ETCD:
            self._clock_file = cluster.directory / f"{name}.clock"
            self._clock_file.write_bytes(bytes(8))
            self._disks = list(map(LoopDisk, [cluster.nodes[name].data_directory, *store_directories]))
            cluster.kill_node(name)
            for disk in self._disks:
                disk.save_snapshot()
                disk.mount_filesystem()
                stack.callback(run_command, "umount", "--lazy", disk.directory)
                disk.restore_snapshot()
            self.start_node()

    def start_node(self) -> None:
        if self._name == ETCD:
            return self._cluster.start_process(ETCD)
        run_command("unshare", "--time", "--fork", f"--boottime={self._boot_count}", self._cluster.binary,
                    "cluster", "start-node", self._name, "--directory", self._cluster.directory,
                    environment={"LD_PRELOAD": str(BUILD_DIRECTORY / "libclock_shim.so"),
                                 "CALLCAP_CLOCK_OFFSET_FILE": str(self._clock_file)})

    def restart_if_exited(self, now: float) -> None:
        """Does what the service manager would do, and records the exit."""
        if self._name != ETCD and has_exited(self._cluster.nodes[self._name].get_pid()):
            self.unexpected_exits.append(f"{self._name} at {now:.1f}")
            self.start_node()

    def _set_clock_error(self, seconds: int) -> None:
        with self._clock_file.open("r+b") as file:
            file.write(struct.pack("q", seconds))

    @contextlib.contextmanager
    def _stop_process(self, signal_number: int = signal.SIGKILL) -> Iterator[None]:
        self._cluster.kill_node(self._name, signal_number)
        yield
        self.start_node()

    @contextlib.contextmanager
    def _cut_power(self) -> Iterator[None]:
        """Loses the unsynced writes, the rings and the write mark. No peer gets a TCP reset."""
        set_link_state(self._cluster, self._name, is_up=False)
        with contextlib.ExitStack() as stack:
            for disk in self._disks:
                stack.enter_context(disk.cut_power())
            with contextlib.suppress(ProcessLookupError):
                self._cluster.kill_node(self._name)
        remove_rings(self._cluster, self._name)
        for path in Path("/dev/shm").glob(f"callcap-*-{self._name}.mark"):
            path.unlink()
        self._boot_count += 1
        yield
        set_link_state(self._cluster, self._name, is_up=True)
        self.start_node()

    @contextlib.contextmanager
    def _replace_store_disk(self) -> Iterator[None]:
        """Fails all I/O of one disk while the node runs, and then mounts an empty one."""
        disk = self._disks[-1]
        disk.fail_io()
        yield
        run_command("umount", "--lazy", disk.directory)
        disk.directory.with_name("disk.img").unlink()
        LoopDisk(disk.directory).mount_filesystem()

    def _change_disks(self, change: Callable[[LoopDisk], None]) -> None:
        for disk in self._disks:
            change(disk)

    def _begin_fault(self, plan: Plan, fault: Fault, stack: contextlib.ExitStack) -> None:
        kind, seconds = fault.kind, fault.end - fault.start
        clock_error = random.Random(str(fault)).choice(CLOCK_ERRORS_SECONDS)
        disk_changes = {"old_disk": LoopDisk.restore_snapshot, "empty_disk": LoopDisk.erase_files,
                        "corrupt_disk": LoopDisk.corrupt_files}
        if kind in PARTITION_HOOKS:
            side = [other.node for other in plan.faults if (other.kind, other.start) == (kind, fault.start)]
            stack.enter_context(partition_node(self._cluster, self._name, PARTITION_HOOKS[kind], side))
        elif kind == "kill":
            stack.enter_context(self._stop_process())
        elif kind == "pause":
            stack.enter_context(self._cluster.pause_node(self._name))
        elif kind in disk_changes:
            # A sniffer keeps its rings, so that the fault is lossless.
            keeps_rings = get_role(self._name) not in ("index", "store")
            stack.enter_context(self._stop_process() if keeps_rings else self._cut_power())
            self._change_disks(disk_changes[kind])
        elif kind == "failed_store_disk":
            stack.enter_context(self._replace_store_disk())
        elif kind in ("power_loss", "destroy", "boot_with_wrong_clock", "boot_with_old_disk"):
            stack.enter_context(self._cut_power())
            if kind == "destroy":
                self._change_disks(LoopDisk.erase_files)
            elif kind == "boot_with_old_disk":
                self._change_disks(LoopDisk.restore_snapshot)
            elif kind == "boot_with_wrong_clock":
                self._set_clock_error(clock_error)
        elif kind == "clock_step":
            self._set_clock_error(clock_error)
            stack.callback(self._set_clock_error, 0)
        elif kind == "disk_full":
            self._disks[-1].fill_space(seconds)
        elif kind == "slow_disk":
            self._disks[-1].stall_writes(*[STALL_SECONDS] * int(seconds / STALL_SECONDS))
        else:
            raise HarnessError(f"unknown fault kind {kind}")

    def inject_faults(self, plan: Plan, clock: Clock, end_seconds: float) -> list[Fault]:
        """Returns the node's faults with their measured times. One that outlasts `end_seconds` never ends."""
        def supervise_until(seconds: float) -> None:
            while (delay := seconds - clock.get_time()) > 0:
                self.restart_if_exited(clock.get_time())
                time.sleep(min(delay, 1))

        faults: list[Fault] = []
        for fault in sorted(plan.faults, key=lambda item: item.start):
            if fault.node != self._name or fault.kind in ("overload", "address_move"):
                continue
            if fault.kind.endswith("old_disk"):
                supervise_until(max(fault.start - SNAPSHOT_AGE_SECONDS, 2))
                with self._cluster.pause_node(self._name):
                    time.sleep(0.05)
                    self._change_disks(LoopDisk.save_snapshot)
            supervise_until(fault.start)
            stack, start = contextlib.ExitStack(), clock.get_time()
            self._begin_fault(plan, fault, stack)
            if fault.end > end_seconds:
                self._permanent_fault = stack  # Keeps the generators from being finalized.
                return [*faults, replace(fault, start=start)]
            time.sleep(max(0, fault.end - clock.get_time()))
            stack.close()
            faults.append(replace(fault, start=start, end=clock.get_time()))
        supervise_until(end_seconds)
        return faults
