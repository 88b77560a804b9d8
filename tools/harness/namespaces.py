"""Runs code in a named network namespace."""

import contextlib
import ctypes
from collections.abc import Iterator
from typing import BinaryIO

CLONE_NEWNET = 0x40000000


def set_namespace(file: BinaryIO) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"cannot enter network namespace {file.name}")


@contextlib.contextmanager
def enter_namespace(name: str) -> Iterator[None]:
    """Moves the calling thread until exit. Its new sockets and processes stay in the namespace."""
    with open("/proc/thread-self/ns/net", "rb") as original, open(f"/run/netns/{name}", "rb") as target:
        set_namespace(target)
        try:
            yield
        finally:
            set_namespace(original)
