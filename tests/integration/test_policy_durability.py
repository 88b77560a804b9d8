"""Holds, rules and erasures outlast earlier disks of all index replicas, and a restore."""

import json
import shutil
import time

import pytest
from test_subscriber_actions import get_manifest, has_audio, list_holds, send_calls

from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.faults.network import partition_node
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live

GATEWAY = {"name": "gw1", "interfaces": [{"name": "core", "addresses": ["198.18.0.2"]}]}
INDEX_NODES = ("index1", "index2", "index3")
HELD, RELEASED, MUTED, UNMUTED, ERASED, ERASED_LATER = (f"+1202555011{index}" for index in range(6))


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(add_dedicated_nodes({"nodes": [GATEWAY]})) as cluster:
        send_calls(cluster, {"erased": ERASED, "erased_later": ERASED_LATER})
        cluster.run_client("fetch", "erased_later", "--wait", "-o", "/dev/null")
        yield cluster


def restart_index_nodes(cluster, change_directory):
    for name in INDEX_NODES:
        cluster.kill_node(name)
    for name in INDEX_NODES:
        change_directory(cluster.nodes[name].data_directory)
        cluster.start_process(name)
    wait_until(lambda: all(map(cluster.is_ready, INDEX_NODES)), "the index nodes are ready")
    wait_until(lambda: cluster.get_resource("index1", "/v1/holds").status == 200, "the index answers")


def save_snapshot(directory):
    shutil.copytree(directory, directory.with_name("snapshot"))


def restore_snapshot(directory):
    shutil.rmtree(directory)
    directory.with_name("snapshot").rename(directory)


def add_rule(cluster, number):
    return cluster.run_client("rule", "add", "--number", number, "--record", "headers").stdout.strip()


def check_policies(cluster):
    assert [hold["number"] for hold in list_holds(cluster)["holds"]] == [HELD]
    rules = json.loads(cluster.get_resource("index1", "/v1/rules").body)["rules"]
    assert [rule["number"] for rule in rules] == [MUTED]
    assert ERASED not in cluster.run_client("audit", "--limit", 1000).stdout


def test_hold_outlasts_earlier_disks_on_all_replicas(cluster):
    cluster.run_client("search", "--number", ERASED)
    cluster.run_client("keep", "--number", RELEASED)
    rule_id = add_rule(cluster, UNMUTED)
    restart_index_nodes(cluster, save_snapshot)
    cluster.run_client("keep", "--number", HELD)
    cluster.run_client("keep", "--number", RELEASED, "--release")
    add_rule(cluster, MUTED)
    cluster.run_client("rule", "remove", rule_id)
    with partition_node(cluster, "gw1"):
        send_calls(cluster, {"unpublished": ERASED}, 10)
        assert "unpublished calls of gw1" in cluster.run_client("delete", "--number", ERASED, "--yes").stdout
        restart_index_nodes(cluster, restore_snapshot)
        check_policies(cluster)
        assert [erasure["number"] for erasure in list_holds(cluster)["erasures"]] == [ERASED]
    send_calls(cluster, {"held": HELD, "muted": MUTED, "unmuted": UNMUTED}, 20)
    wait_until(lambda: get_manifest(cluster, "held").get("is_kept"), "the hold has kept a later call", 120)
    assert has_audio(cluster, "unmuted") and not has_audio(cluster, "muted")
    wait_until(lambda: not list_holds(cluster)["erasures"], "the erasure has finished")
    assert [get_manifest(cluster, name)["state"] for name in ("erased", "unpublished")] == ["not_found"] * 2


def test_policies_outlast_empty_disks_and_an_erasure_reaches_a_later_restore(cluster):
    directory = cluster.nodes["index1"].data_directory
    backup_path = cluster.directory / "index.backup"
    cluster.run_client("backup-index", "--data-directory", directory, "--output", backup_path)
    restart_index_nodes(cluster, lambda directory: shutil.rmtree(directory))
    check_policies(cluster)
    assert "a restore returns" in cluster.run_client("delete", "--number", ERASED_LATER, "--yes").stdout
    time.sleep(3)
    restore_path = directory / "index/restore/index.backup"
    restore_path.parent.mkdir(exist_ok=True)
    shutil.copy(backup_path, restore_path)
    wait_until(lambda: not restore_path.exists(), "the backup is restored")
    wait_until(lambda: get_manifest(cluster, "erased_later")["state"] == "not_found", "the call is erased")
    assert get_manifest(cluster, "held")["is_kept"]
    check_policies(cluster)
