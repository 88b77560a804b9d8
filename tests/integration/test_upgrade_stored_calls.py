"""Calls that an earlier release stored have the same packets in this one."""

import hashlib
import json
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import pytest
from releases import RELEASES, find_binary, upgrade_all_nodes

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import wait_until
from tools.harness.traffic import get_topology, load_scenario, play_traffic

pytestmark = pytest.mark.live

# A running node publishes within this time.
MAX_PUBLICATION_SECONDS = 15


def list_calls(cluster):
    calls, query = [], ""
    while True:
        page = json.loads(cluster.get_resource("index1", "/v1/calls" + query).body)
        calls += page["calls"]
        if not page.get("next_page_token"):
            return calls
        query = "?" + urlencode({"page_token": page["next_page_token"]})


def hash_packets_by_call(cluster):
    def hash_packets(call_id):
        response = cluster.get_resource("index2", f"/v1/calls/{call_id}/pcap")
        assert response.status == 200, response.body
        return hashlib.sha256(response.body).hexdigest()

    call_ids = [call["id"] for call in list_calls(cluster)]
    with ThreadPoolExecutor(4) as pool:
        return dict(zip(call_ids, pool.map(hash_packets, call_ids)))


def get_manifests(cluster):
    return {call["id"]: json.loads(cluster.get_resource("index2", f"/v1/calls/{call['id']}").body)
            for call in list_calls(cluster)}


def hash_final_packets_by_call(cluster):
    """A node that has stalled still adds packets to sealed calls, but only to those with gaps."""
    manifests, hashes = get_manifests(cluster), hash_packets_by_call(cluster)
    for _ in range(4):
        time.sleep(MAX_PUBLICATION_SECONDS)
        later_hashes, later_manifests = hash_packets_by_call(cluster), get_manifests(cluster)
        if later_hashes == hashes:
            return hashes
        for call_id in (call_id for call_id in hashes if later_hashes[call_id] != hashes[call_id]):
            assert manifests[call_id]["gaps"], call_id
            assert later_manifests[call_id]["revision"] != manifests[call_id]["revision"], call_id
        manifests, hashes = get_manifests(cluster), hash_packets_by_call(cluster)
    pytest.fail("the sealed dumps keep changing")


def fetch_masked_dump(cluster, call_id):
    response = cluster.get_resource("index2", f"/v1/calls/{call_id}/pcapng?no_payload=true")
    assert response.status == 200, response.body
    return response.headers["Callcap-Revision"], response.body


@pytest.mark.parametrize("release", RELEASES)
def test_stored_calls_have_the_same_ids_and_packets(release):
    scenario = load_scenario("all_features") | {"seed": 63, "concurrent_calls": 100, "duration_seconds": 20}
    with (
        start_cluster(add_service_nodes(get_topology(scenario)), binary=find_binary(release)) as cluster,
        play_traffic(cluster, scenario) as playback,
    ):
        playback.check_calls()
        wait_until(lambda: {call["state"] for call in list_calls(cluster)} == {"sealed"}, "all are sealed")
        previous_hashes = hash_final_packets_by_call(cluster)
        assert len(previous_hashes) > 100
        call_id = min(previous_hashes)
        previous_revision, previous_dump = fetch_masked_dump(cluster, call_id)
        upgrade_all_nodes(cluster)
        revision, dump = fetch_masked_dump(cluster, call_id)
        assert (revision == previous_revision) == (dump == previous_dump)
        assert hash_packets_by_call(cluster) == previous_hashes
