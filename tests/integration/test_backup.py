"""Backs up and restores the index with the commands of docs/operator/backup.md."""

import json
import os
import shlex

import pytest
from manual import get_code_blocks

from tools.harness.cluster import get_call_path, start_cluster
from tools.harness.processes import BUILD_DIRECTORY, run_command, wait_until
from tools.harness.traffic import get_topology, play_traffic

pytestmark = pytest.mark.live

SCENARIO = {"seed": 5, "concurrent_calls": 10, "duration_seconds": 6, "mean_talk_seconds": 2,
            "max_talk_seconds": 4}
INDEX_NODES = ["index1", "index2", "index3"]


def run_procedure(heading, node, working_directory):
    [script] = get_code_blocks(heading, "backup.md")
    script = script.replace("/var/lib/callcap", shlex.quote(str(node.data_directory)))
    run_command("env", "-C", working_directory, "sh", "-ec", script.replace("-o callcap", "-o root"),
                environment={"PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"})


def list_call_ids(cluster):
    page = json.loads(cluster.get_resource("index2", "/v1/calls").body)
    return sorted(call["id"] for call in page["calls"])


def test_backup_restores_the_calls_after_the_loss_of_all_index_disks(tmp_path):
    nodes = [*get_topology(SCENARIO)["nodes"], *({"name": name, "roles": ["index"]} for name in INDEX_NODES),
             *({"name": f"store{number}", "roles": ["store"]} for number in (1, 2, 3))]
    with start_cluster({"nodes": nodes}) as cluster, play_traffic(cluster, SCENARIO) as playback:
        original = playback.check_calls()
        assert original["exact_call_count"] == original["call_count"] > 5, json.dumps(original)
        call_ids = list_call_ids(cluster)
        token = cluster.run_client("token", "create", "reader", "--scope", "admin").stdout.strip()
        run_procedure("Back up the index", cluster.nodes["index1"], tmp_path)

        for name in INDEX_NODES:
            cluster.destroy_node(name)
        for name in INDEX_NODES:
            cluster.start_process(name)
        wait_until(lambda: all(map(cluster.is_ready, INDEX_NODES)), "the index nodes are ready")
        assert cluster.get_resource("index2", get_call_path(call_ids[0])).status == 503

        run_procedure("Restore it", cluster.nodes["index3"], tmp_path)
        restore_directory = cluster.nodes["index3"].data_directory / "index/restore"
        wait_until(lambda: not any(restore_directory.iterdir()), "the node has removed the backup")
        restored = playback.check_calls()
        # The backup cannot vouch for the calls that were sealed in its last seconds, so they get a gap.
        assert restored["call_count"] == original["call_count"], json.dumps(restored)
        assert restored["missing_observation_count"] == 0, json.dumps(restored)
        assert set(restored["violations"]) <= {"needless_gap"}, json.dumps(restored)
        assert set(restored["gaps"]) <= {"index_rows_lost"}, json.dumps(restored)
        assert list_call_ids(cluster) == call_ids
        assert cluster.get_resource("index1", "/v1/tokens", token).status == 200
        wait_until(lambda: cluster.run_client("status", exit_codes=(0, 1)).returncode == 0, "it is healthy")
