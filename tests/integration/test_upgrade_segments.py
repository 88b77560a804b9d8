"""Segments that an earlier release wrote are repaired, and move to an object store."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from releases import RELEASES, find_binary, upgrade_all_nodes
from synthetic_call import SyntheticCall
from test_object_store import GATEWAY, list_segment_objects, proxy, s3, stack  # noqa: F401
from test_page import send_frames

from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live

# A segment is open for an eighth of it.
RETENTION_OPTION = "--retention=400s"
RELEASES_WITH_EARLIER_SEGMENTS = RELEASES[:2]
STORE_NAMES = ("store1", "store2", "store3")


def configure_nodes(cluster, options):
    lines = ['{} = "{}"\n'.format(*option.removeprefix("--").split("=", 1)) for option in options]
    (cluster.directory / "node.toml").write_text("".join(lines))


def are_segments_migrated(cluster, server):
    """The holders remove their chunks only two minutes later."""
    segment_ids = {path.name.split("-")[0] for name in STORE_NAMES
                   for path in cluster.nodes[name].data_directory.glob("segments/v1/*.chunk")}
    sizes = [entry["Size"] for entry in list_segment_objects(server)
             if entry["Key"].split("/")[-1].split("-")[0] in segment_ids]
    migrated_size = sum(cluster.get_metrics(name)["object_store_written_bytes_total"] for name in STORE_NAMES)
    return len(sizes) == len(segment_ids) and migrated_size >= sum(sizes)


def check_segments(cluster, server):
    call = SyntheticCall(6, call_id="stored", port=20000)
    call.caller.send_rtp(0, 6)
    send_frames(cluster, call.list_frames())
    cluster.run_client("fetch", "stored", "--wait", "-o", os.devnull)
    packets = cluster.get_resource("index1", "/v1/calls/stored/pcap").body
    chunks = {path: path.read_bytes() for path in cluster.nodes["store1"].data_directory.rglob("*.chunk")}
    assert chunks and len(packets) > 50_000

    def has_rebuilt_chunks():
        # A rebuilt chunk lacks the zeros that fill its last page.
        return all(path.exists() and path.read_bytes().rstrip(b"\0") == content.rstrip(b"\0")
                   for path, content in chunks.items())

    for path in chunks:
        path.unlink()
    upgrade_all_nodes(cluster)
    wait_until(has_rebuilt_chunks, "store1 has rebuilt its chunks")
    configure_nodes(cluster, [*server.get_node_options("calls"), "--object-store-after=1s"])
    upgrade_all_nodes(cluster)
    wait_until(lambda: are_segments_migrated(cluster, server), "all segments are migrated", 240)
    for name in STORE_NAMES:
        cluster.kill_node(name)
    response = cluster.get_resource("index1", "/v1/calls/stored/pcap")
    assert (response.status, response.body) == (200, packets)


def test_segments_of_each_release_are_repaired_and_migrated(stack, s3, proxy):  # noqa: F811
    topology = add_dedicated_nodes({"nodes": [GATEWAY]})
    clusters = [stack.enter_context(start_cluster(topology, [RETENTION_OPTION], binary=find_binary(release)))
                for release in RELEASES_WITH_EARLIER_SEGMENTS]
    for node in (node for cluster in clusters for node in cluster.description["nodes"]):
        proxy.listen_in_namespace(node["namespace"])
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda cluster: check_segments(cluster, s3), clusters))
