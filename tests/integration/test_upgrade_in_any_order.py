"""A rolling upgrade under load from the previous release, whose capture log this one continues."""

import json
import signal
from pathlib import Path

import pytest
from fault_support import MAX_GAP_SHARE
from releases import PREVIOUS_RELEASE, find_binary

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import CALLCAP
from tools.harness.traffic import get_topology, play_traffic

pytestmark = pytest.mark.live
SCENARIO = {"seed": 64, "concurrent_calls": 100, "duration_seconds": 90, "mean_talk_seconds": 10}
FIRST_UPGRADE_SECONDS = 10
# Calls are captured, stored and sealed while each role runs both releases.
SECOND_UPGRADE_SECONDS = 65


def upgrade_nodes(cluster, names):
    for name in names:
        cluster.kill_node(name, signal.SIGTERM)
        cluster.start_node(name)
        assert Path(f"/proc/{cluster.nodes[name].get_pid()}/exe").samefile(CALLCAP)


def test_calls_are_exact_while_each_role_runs_both_releases(tmp_path):
    topology = add_service_nodes(get_topology(SCENARIO))
    with (
        start_cluster(topology, log_directory=tmp_path, binary=find_binary(PREVIOUS_RELEASE)) as cluster,
        play_traffic(cluster, SCENARIO) as playback,
    ):
        first_names = [name for name in cluster.nodes if name.endswith("1")]
        cluster.binary = CALLCAP
        playback.sleep_until(FIRST_UPGRADE_SECONDS)
        upgrade_nodes(cluster, first_names)
        playback.sleep_until(SECOND_UPGRADE_SECONDS)
        upgrade_nodes(cluster, [name for name in cluster.nodes if name not in first_names])
        report = playback.check_calls()
        assert not report["violations"] and report["gap_share"] <= MAX_GAP_SHARE, json.dumps(report)
        assert report["exact_call_count"] > 500, json.dumps(report)
