"""A rolling upgrade under load, from a release whose capture log only its own nodes can publish."""

import json
import re
import signal
import time
from functools import partial
from pathlib import Path

import pytest
from fault_support import MAX_GAP_SHARE
from releases import LOG_VERSION_2_RELEASE, find_binary

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import CALLCAP, wait_until
from tools.harness.traffic import get_topology, play_traffic

pytestmark = pytest.mark.live
SCENARIO = {"seed": 61, "concurrent_calls": 200, "duration_seconds": 125, "mean_talk_seconds": 15}
EARLY_CALLS_END = 10
MAX_MIRROR_LAG_SECONDS = 0.25
MAX_PUBLICATION_LAG_SECONDS = 10


def check_calls_before(playback, scenario_seconds, *options):
    return playback.run_checker("--ended-before-seconds", scenario_seconds, *options)


def hash_early_dumps(playback, outages=()):
    """An outage within 40 s of a call's end is a possible gap of it, but never a gap."""
    report = check_calls_before(playback, EARLY_CALLS_END, *outages)
    assert report["exact_call_count"] == report["call_count"] > 20 and not report["gaps"], json.dumps(report)
    return report["dump_digest"]


def upgrade_node(cluster, name):
    """Returns the checker's options for the node's outage."""
    start = time.time()
    cluster.kill_node(name, signal.SIGTERM)
    cluster.start_node(name)
    assert Path(f"/proc/{cluster.nodes[name].get_pid()}/exe").samefile(CALLCAP)
    is_sniffer = "sniffer" in cluster.nodes[name].roles
    return ["--outage", name, start - MAX_MIRROR_LAG_SECONDS, time.time()] if is_sniffer else []


def add_unpublished_time(outage):
    """Until a mirror has published a sniffer's log, its coverage ends at its last published slice."""
    return outage and [*outage[:2], outage[2] - MAX_PUBLICATION_LAG_SECONDS, outage[3]]


def has_finished_takeovers(cluster, name):
    """A replaced mirror publishes its stale copy too, and can finish long before the current mirror."""
    logs = {node.name: node.log_file.read_text() for node in cluster.nodes.values()}
    started, finished = (
        {node: log.count(f"{action} the capture log of {name}\n") for node, log in logs.items()}
        for action in ("taking over", "published")
    )
    # The upgraded sniffer names the mirror with the newest copy, which it cannot read.
    newest_mirrors = re.findall(r"starting a new capture log: the copy on (\S+) ", logs[name])
    return started == finished and any(finished[node] for node in newest_mirrors or logs)


def get_upgrade_order(node):
    """The order of docs/operator/upgrades.md: index nodes, then sniffers, then a node that only stores."""
    return "index" not in node.roles, "sniffer" not in node.roles


def test_rolling_upgrade_keeps_stored_dumps_and_captures_calls(tmp_path):
    topology = add_service_nodes(get_topology(SCENARIO), store_count=1)
    binary = find_binary(LOG_VERSION_2_RELEASE)
    with (
        start_cluster(topology, log_directory=tmp_path, binary=binary) as cluster,
        play_traffic(cluster, SCENARIO) as playback,
    ):
        playback.sleep_until(EARLY_CALLS_END)
        previous_digest = hash_early_dumps(playback)
        cluster.binary = CALLCAP
        upgrade_start = playback.get_elapsed_seconds()
        outages = []
        for name in sorted(cluster.nodes, key=lambda name: get_upgrade_order(cluster.nodes[name])):
            outage = upgrade_node(cluster, name)
            assert hash_early_dumps(playback, outages + add_unpublished_time(outage)) == previous_digest, name
            outages += outage
            if cluster.nodes[name].interface_names:
                wait_until(
                    partial(has_finished_takeovers, cluster, name), f"the log of {name} is published", 30
                )
        report = playback.check_calls(*outages)
        assert not report["violations"] and report["gap_share"] <= MAX_GAP_SHARE, json.dumps(report)
        assert hash_early_dumps(playback, outages) == previous_digest

        # The last seconds of these calls were only in a capture log of the previous release.
        report = check_calls_before(playback, upgrade_start - 1, *outages)
        assert report["missing_observation_count"] == 0, json.dumps(report)
