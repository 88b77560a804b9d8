"""Preloads the key log library into Python, which loads libssl outside the global scope, as Kamailio does."""

import mmap
import os
import re
import sys
from pathlib import Path

import pytest

from tools.harness.processes import BUILD_DIRECTORY, REPOSITORY_ROOT, run_command

KEY_LOGGER = BUILD_DIRECTORY / "libcallcap-keylog.so"
HOST_PROGRAM = """
import pathlib, resource, signal, ssl, sys
from tls_capture import Connection, create_certificate, create_contexts

directory, size_limit = pathlib.Path(sys.argv[1]), int(sys.argv[2])
certificate = create_certificate(directory)
for number in signal.SIGPIPE, signal.SIGXFSZ:
    signal.signal(number, signal.SIG_DFL)
signal.alarm(60)
resource.setrlimit(resource.RLIMIT_FSIZE, (size_limit, size_limit))
for version in ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3:
    contexts = create_contexts(certificate, version)
    if size_limit < 0:
        contexts[0].keylog_filename = directory / "expected"
    connection = Connection([], contexts, [("198.18.0.1", 1), ("198.18.0.2", 2)], 0)
    connection.send_text(0, 0, b"text")
    assert connection.sides[1].read() == b"text"
    print(connection.sides[1].cipher()[0])
"""


def run_host(directory, key_log, size_limit=-1):
    """Returns the names of the cipher suites."""
    environment = {"LD_PRELOAD": str(KEY_LOGGER), "CALLCAP_TLS_KEY_LOG": str(key_log),
                   "PYTHONPATH": f"{Path(__file__).parent}:{REPOSITORY_ROOT}"}
    result = run_command(sys.executable, "-B", "-c", HOST_PROGRAM, directory, size_limit,
                         environment=environment)
    assert result.stderr == ""
    return result.stdout.split()


def test_logs_the_application_secrets_with_their_suites(tmp_path):
    (tmp_path / "keys").touch()
    suites = run_host(tmp_path, tmp_path / "keys")
    assert suites == ["ECDHE-ECDSA-AES256-GCM-SHA384", "TLS_AES_256_GCM_SHA384"]
    lines = [line.split() for line in (tmp_path / "keys").read_text().splitlines() if line]
    assert [(label, len(server_random), suite) for label, _, _, server_random, suite in lines] == [
        ("CLIENT_RANDOM", 64, "c02c"), ("SERVER_TRAFFIC_SECRET_0", 64, "1302"),
        ("CLIENT_TRAFFIC_SECRET_0", 64, "1302")]
    assert {" ".join(line[:3]) for line in lines} < set((tmp_path / "expected").read_text().splitlines())


@pytest.mark.parametrize("kind", ["missing", "pipe", "link", "directory", "size_limit"])
def test_host_continues_if_the_file_cannot_be_written(tmp_path, kind):
    key_log, target = tmp_path / "keys", tmp_path / "target"
    target.write_text("\n")
    {"pipe": os.mkfifo, "link": lambda path: path.symlink_to(target), "directory": os.mkdir,
     "size_limit": lambda path: path.hardlink_to(target)}.get(kind, lambda path: None)(key_log)
    assert len(run_host(tmp_path, key_log, 1 if kind == "size_limit" else -1)) == 2
    assert (target.read_text(), key_log.exists()) == ("\n", kind != "missing")


@pytest.mark.live
def test_host_continues_if_the_file_system_is_full(tmp_path):
    directory = tmp_path / "tmpfs"
    run_command("mount", "--mkdir", "-t", "tmpfs", "-o", f"size={mmap.PAGESIZE}", "tmpfs", directory)
    try:
        (directory / "keys").write_text("\n" * (mmap.PAGESIZE - 100))
        assert len(run_host(tmp_path, directory / "keys")) == 2
        assert len((directory / "keys").read_text().strip()) == 99
    finally:
        run_command("umount", directory)


def test_library_needs_only_glibc_2_25():
    text = run_command("readelf", "--dynamic", "--version-info", KEY_LOGGER).stdout
    assert sorted(re.findall(r"Shared library: \[(.*)\]", text)) == ["libc.so.6", "libdl.so.2"]
    assert max(map(int, re.findall(r"GLIBC_2\.(\d+)", text))) == 25
