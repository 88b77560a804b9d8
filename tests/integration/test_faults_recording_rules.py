"""Rules that are added while etcd and an index node are down, and a proxy and a relay are cut off."""

import contextlib
import json
import time

import pytest
from capture_files import read_pcapng

from tools.harness.cluster import add_dedicated_nodes, get_call_path, start_cluster
from tools.harness.faults.network import partition_node
from tools.harness.processes import wait_until
from tools.harness.traffic import get_topology, list_calls, play_traffic

pytestmark = pytest.mark.live
SCENARIO = {"seed": 40, "concurrent_calls": 60, "duration_seconds": 20, "mean_talk_seconds": 5}
ISOLATED_NODES = ("proxy1", "relay2")


def count_audio_packets(cluster, call_id, *options):
    """Counts the RTP packets with a payload of G.711."""
    path = cluster.directory / "call.pcapng"
    cluster.run_client("fetch", call_id, "--wait", "-o", path, *options)
    return sum(
        len(frame) > 200 and frame[-172] == 0x80 and frame[-171] & 0x77 == 0
        for _, _, frame in read_pcapng(path)
    )


def test_no_node_stores_what_a_rule_excludes():
    calls = list_calls(SCENARIO)
    selected = calls[::2]
    with start_cluster(add_dedicated_nodes(get_topology(SCENARIO))) as cluster:
        cluster.kill_node("etcd")
        cluster.kill_node("index3")
        with contextlib.ExitStack() as partitions:
            for name in ISOLATED_NODES:
                partitions.enter_context(partition_node(cluster, name))
            for call in selected:
                cluster.run_client("rule", "add", "--number", call["from"], "--record", "headers")
            time.sleep(2)
            with play_traffic(cluster, SCENARIO) as playback:
                playback.wait_for_end()
        cluster.start_node("index3")
        wait_until(
            lambda: all(
                cluster.get_metrics(name)["sniffer_publish_lag_seconds"] < 15 for name in ISOLATED_NODES
            ),
            "the isolated nodes have published their logs",
            90,
        )

        complete_count = 0
        for call in calls:
            call_id = call["call_ids"][0]
            audio_count = count_audio_packets(cluster, call_id)
            manifest = json.loads(cluster.get_resource("index1", get_call_path(call_id)).body)
            reasons = {gap["reason"] for gap in manifest["gaps"]}
            if call in selected:
                assert audio_count == count_audio_packets(cluster, call_id, "--withheld") == 0, call
                assert "not_recorded" in reasons or not manifest["streams"], call
            elif not set(call["nodes"]) & set(ISOLATED_NODES):
                assert not reasons, call
                complete_count += audio_count > 0
        assert complete_count > 0


def test_segments_are_too_small_to_hold_the_excluded_audio():
    """Segments are encrypted, so only their size can show that. Speech keeps over half of its size."""
    scenario = {**SCENARIO, "duration_seconds": 10}
    with start_cluster(add_dedicated_nodes(get_topology(scenario))) as cluster:

        def get_segment_size():
            return sum(path.stat().st_size for path in cluster.directory.rglob("*.chunk"))

        def play_calls(seed):
            previous_size = get_segment_size()
            with play_traffic(cluster, {**scenario, "seed": seed}) as playback:
                playback.wait_for_end()
            time.sleep(12)
            return get_segment_size() - previous_size

        complete_size = play_calls(40)
        for prefix in "0.0.0.0/0", "::/0":
            cluster.run_client("rule", "add", "--peer", prefix, "--record", "headers")
        time.sleep(2)
        assert 0 < play_calls(41) < complete_size / 3
        logs = [path.read_bytes() for path in cluster.directory.glob("**/*-log/*.log")]
        assert logs and not any(marker in log for log in logs for marker in (b"CCLB", b"SIP/2.0"))
