"""Faults of a node's disk."""

import contextlib
import errno
import fcntl
import os
import random
import shutil
import struct
import time
from collections.abc import Iterator
from pathlib import Path

from tools.harness.cluster import Cluster
from tools.harness.faults.machine import stop_node
from tools.harness.processes import HarnessError, run_command

IMAGE_SIZE = 6 << 30
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
CORRUPT_BYTES_PER_FILE = 8


class LoopDisk:
    """An ext4 filesystem in a sparse file, for the data directory of one node."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._image_file = directory.with_name("disk.img")
        self._snapshot_directory = directory.with_name("snapshot")
        run_command("truncate", "--size", IMAGE_SIZE, self._image_file)
        run_command("mkfs.ext4", "-q", "-m", 0, "-T", "largefile", self._image_file)

    def mount_filesystem(self) -> None:
        # `mount -o loop` would reuse a shut-down filesystem that another mount namespace still holds.
        device = run_command("losetup", "--find", "--show", self._image_file).stdout.strip()
        try:
            run_command("mount", device, self.directory)
        finally:
            run_command("losetup", "--detach", device)  # Takes effect when the filesystem is unmounted.

    def get_mount_point(self) -> Path:
        """Raises HarnessError if the image is not mounted, so that no fault hits the host's filesystem."""
        if not self.directory.is_mount():
            raise HarnessError(f"{self._image_file} is not mounted on {self.directory}")
        return self.directory

    def save_snapshot(self) -> None:
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)
        shutil.copytree(self.directory, self._snapshot_directory)

    def restore_snapshot(self) -> None:
        self.erase_files()
        shutil.copytree(self._snapshot_directory, self.directory, dirs_exist_ok=True)
        run_command("sync", "--file-system", self.get_mount_point())

    def erase_files(self) -> None:
        run_command("find", self.directory, "-mindepth", 1, "-delete")

    def corrupt_files(self) -> None:
        """Inverts random bytes of every file: logs, segment chunks, RocksDB files and cluster state."""
        generator = random.Random(1)
        for path in sorted(filter(Path.is_file, self.directory.rglob("*"))):
            size = path.stat().st_size
            with path.open("r+b") as file:
                for offset in generator.sample(range(size), min(size, CORRUPT_BYTES_PER_FILE)):
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)

    def fail_io(self) -> None:
        """Discards all unsynced writes and fails further I/O."""
        descriptor = os.open(self.get_mount_point(), os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    @contextlib.contextmanager
    def cut_power(self) -> Iterator[None]:
        """Fails the disk, and remounts it on exit. The node must have exited by then."""
        self.fail_io()
        yield
        run_command("umount", self.directory)
        self.mount_filesystem()

    def fill_space(self, seconds: float) -> None:
        """For `seconds`, allocates all free space, including what the node frees meanwhile."""
        path = self.get_mount_point() / "filler"
        deadline = time.monotonic() + seconds
        with path.open("wb") as file:
            while time.monotonic() < deadline:
                try:
                    os.posix_fallocate(file.fileno(), 0, IMAGE_SIZE)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                time.sleep(0.1)
        path.unlink()

    def stall_writes(self, *stall_seconds: float) -> None:
        """Blocks all writes for each of `stall_seconds`, and lets the blocked ones proceed in between."""
        for seconds in stall_seconds:
            try:
                run_command("fsfreeze", "--freeze", self.get_mount_point())
                time.sleep(seconds)
            finally:
                run_command("fsfreeze", "--unfreeze", self.get_mount_point())


@contextlib.contextmanager
def attach_loop_disk(cluster: Cluster, node_name: str) -> Iterator[LoopDisk]:
    """Restarts a node with its data on a LoopDisk."""
    disk = LoopDisk(cluster.nodes[node_name].data_directory)
    with contextlib.ExitStack() as stack:
        with stop_node(cluster, node_name):
            disk.save_snapshot()
            disk.mount_filesystem()
            stack.callback(run_command, "umount", "--lazy", disk.directory)
            disk.restore_snapshot()
        yield disk
