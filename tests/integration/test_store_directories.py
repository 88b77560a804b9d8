"""Stores calls on servers with several disks, and replaces a disk while its node runs."""

import contextlib

import pytest
from synthetic_call import SyntheticCall
from test_object_store import GATEWAY, fetch_dump, list_alerts
from test_page import send_frames

from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.processes import CALLCAP, run_command, wait_until

DISK_COUNT = 2

pytestmark = pytest.mark.live


def mount_disk(path):
    run_command("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", path)


def list_chunks(*directories):
    return [path for directory in directories for path in directory.rglob("*.chunk")]


@pytest.fixture
def disks(tmp_path):
    disks = {f"store{number}": [tmp_path / f"store{number}" / f"disk,{index}" for index in range(DISK_COUNT)]
             for number in (1, 2, 3)}
    with contextlib.ExitStack() as stack:
        for path in sum(disks.values(), []):
            path.mkdir(parents=True)
            mount_disk(path)
            stack.callback(run_command, "umount", path)
        yield disks


def test_disk_is_replaced_while_its_node_runs(disks):
    topology = add_dedicated_nodes({"nodes": [GATEWAY]})
    for node in topology["nodes"]:
        node["options"] = [f"--store-directory={path}" for path in disks.get(node["name"], [])]
    with start_cluster(topology) as cluster:
        call = SyntheticCall(6, call_id="stored", port=20000)
        call.caller.send_rtp(0, 6)
        send_frames(cluster, call.list_frames())
        dump = fetch_dump(cluster, "stored")
        assert not list_chunks(*(node.data_directory for node in cluster.nodes.values()))
        assert cluster.get_metrics("store1")["store_disk_total_bytes"] == DISK_COUNT * 2**28
        chunk_count, pid = len(list_chunks(*disks["store1"])), cluster.nodes["store1"].get_pid()
        disk = max(disks["store1"], key=lambda path: len(list_chunks(path)))

        # An open chunk file keeps the file system busy for up to 25 s after the last write.
        wait_until(lambda: run_command("umount", disk, exit_codes=(0, 32)).returncode == 0, "it is idle")
        run_command("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", disk)
        wait_until(lambda: any(str(disk) in text for text in list_alerts(cluster, "store_failed")),
                   "status names the disk")
        wait_until(lambda: len(list_chunks(*disks["store1"])) == chunk_count, "all chunks exist")
        run_command("umount", disk)
        mount_disk(disk)
        wait_until(lambda: cluster.run_client("status", "--check", exit_codes=(0, 1)).returncode == 0,
                   "the cluster is healthy")
        assert cluster.nodes["store1"].get_pid() == pid
        for name in ("store2", "store3"):
            cluster.kill_node(name)
        assert fetch_dump(cluster, "stored") == dump


@pytest.mark.parametrize("roles, options, message", [
    ("store", ["--store-directory=disk", "--store-directory=./disk/"], "are the same directory"),
    ("store", ["--store-directory=/dev/null"], "is not a directory"),
    ("index", ["--store-directory=disk"], "needs the store role"),
    ("store", ["--repair-rate=1MiB"], "at least 8MiB"),
])
def test_unusable_options_are_refused(tmp_path, roles, options, message):
    result = run_command(CALLCAP, "check-config", "--name=store1", f"--roles={roles}",
                         f"--credentials={tmp_path}", f"--data-directory={tmp_path}",
                         "--etcd=https://198.18.0.1:2379", "--listen=198.18.0.2:7100", *options,
                         exit_codes=(1, 2))
    assert message in result.stderr
