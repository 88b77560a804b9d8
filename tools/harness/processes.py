"""Runs the project's programs."""

import contextlib
import os
import shlex
import subprocess
import time
from collections.abc import Callable, Container, Iterator, Mapping
from pathlib import Path
from typing import Union

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("CALLCAP_BUILD_DIRECTORY", REPOSITORY_ROOT / "build")).resolve()
CALLCAP = BUILD_DIRECTORY / "callcap"
CALLCAP_TRAFFIC = BUILD_DIRECTORY / "callcap-traffic"
CORE_COUNT = len(os.sched_getaffinity(0))

Argument = Union[str, float, Path]  # scripts/test-package also runs this module on Python 3.9.


class HarnessError(Exception):
    """A failure whose message is complete without a traceback."""


def run_command(
    *command: Argument, exit_codes: Container[int] = (0,), environment: Mapping[str, str] | None = None
) -> subprocess.CompletedProcess[str]:
    """Runs `command` with `environment` added, and raises HarnessError unless it exits with `exit_codes`."""
    arguments = [str(argument) for argument in command]
    pipe, variables = subprocess.PIPE, {**os.environ, **(environment or {})}
    with subprocess.Popen(arguments, stdout=pipe, stderr=pipe, text=True, env=variables) as process:
        try:
            output = process.communicate()
        except KeyboardInterrupt:
            # subprocess.run would send SIGKILL, which leaves `callcap cluster up` no time for its cleanup.
            process.terminate()
            process.communicate()
            raise
    result = subprocess.CompletedProcess(arguments, process.returncode, *output)
    if result.returncode not in exit_codes:
        raise HarnessError(f"{shlex.join(arguments)} exited with {result.returncode}:\n{result.stderr}")
    return result


@contextlib.contextmanager
def start_command(*command: Argument, log_file: Path | None = None) -> Iterator[subprocess.Popen[str]]:
    """Runs `command` in the background and kills it on exit. Its output goes to `log_file` or a pipe."""
    with contextlib.ExitStack() as stack:
        log = stack.enter_context(log_file.open("w")) if log_file else None
        arguments = [str(argument) for argument in command]
        process = stack.enter_context(
            subprocess.Popen(arguments, stdout=log or subprocess.PIPE, stderr=log, text=True)
        )
        stack.callback(process.kill)
        yield process


def wait_until(condition: Callable[[], bool], description: str, timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise HarnessError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(0.1)


def read_process_status(pid: int) -> list[str]:
    """Returns the fields of /proc/<pid>/stat from the third, which is the state."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def has_exited(pid: int) -> bool:
    try:
        fields = read_process_status(pid)
    except (FileNotFoundError, ProcessLookupError):
        return True
    state, thread_count = fields[0], int(fields[17])
    return state == "Z" and thread_count == 1


def get_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of a process and its reaped children."""
    return sum(map(int, read_process_status(pid)[11:15])) / os.sysconf("SC_CLK_TCK")
