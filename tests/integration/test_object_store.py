"""Moves segments to a real S3 service, through its failures, and fetches, keeps and expires their calls."""

import contextlib
import itertools
import json
import os
import random

import pytest
from s3_server import PROXY_PORT, S3Proxy, S3Server
from synthetic_call import SyntheticCall
from test_page import send_frames
from voice_stack.hosts import create_host

from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.processes import CALLCAP, wait_until

GATEWAY = {"name": "gw1", "interfaces": [{"name": "core", "addresses": ["198.18.0.2"]}]}
SMALL_CALL_IDS = ["expiring", "kept", "deleted"]
PAGE_SIZE = 1000

pytestmark = pytest.mark.live


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def s3(stack, tmp_path):
    s3 = S3Server(stack, tmp_path)
    s3.call_api("create_bucket", Bucket="calls")
    return s3


@pytest.fixture
def proxy(stack, s3):
    return S3Proxy(stack, s3)


@pytest.fixture
def cluster(stack, s3, proxy):
    options = [*s3.get_node_options("calls"), "--object-store-after=1s", "--retention=200s"]
    cluster = stack.enter_context(start_cluster(add_dedicated_nodes({"nodes": [GATEWAY]}), options))
    for node in cluster.description["nodes"]:
        proxy.listen_in_namespace(node["namespace"])
    return cluster


def list_frames():
    """The call "large" has 36 MB of incompressible media, so that one of its segments needs several parts."""
    frames = []
    for index, call_id in enumerate(SMALL_CALL_IDS):
        call = SyntheticCall(6, call_id=call_id, port=20000 + 2 * index)
        call.caller.ssrc += 2 * index
        call.caller.send_rtp(0, 6)
        frames += call.list_frames()
    call, generator = SyntheticCall(6, call_id="large", port=21000), random.Random(1)
    for index in range(30_000):
        header = b"\x80\x60" + index.to_bytes(2) + index.to_bytes(4) + b"SSRC"
        call.caller.send_datagram(index / 6000, header + generator.randbytes(1200))
    return sorted(frames + call.list_frames(), key=lambda frame: frame.time)


def fetch_dump(cluster, call_id):
    path = cluster.directory / "call.pcapng"
    cluster.run_client("fetch", call_id, "--wait", "-o", path)
    return path.read_bytes()


def get_status(cluster):
    return json.loads(cluster.run_client("status", "--json").stdout)


def list_alerts(cluster, kind):
    return [alert["message"] for alert in get_status(cluster)["alerts"] if alert["kind"] == kind]


def count_chunks(cluster):
    return sum(len(list(node.data_directory.rglob("*.chunk"))) for node in cluster.nodes.values())


def list_segment_objects(s3):
    return [entry for entry in s3.list_objects("calls") if entry["Key"].endswith(".segment")]


def test_calls_move_through_failures_of_the_service_and_expire(cluster, s3, proxy):
    proxy.choose_fault = lambda method, path: (403, "AccessDenied") if method in ("PUT", "POST") else None
    send_frames(cluster, list_frames())
    dumps = {call_id: fetch_dump(cluster, call_id) for call_id in [*SMALL_CALL_IDS, "large"]}
    wait_until(lambda: any("AccessDenied" in text for text in list_alerts(cluster, "object_store_delayed")),
               "status names the refusal")
    assert count_chunks(cluster) > 0 and not s3.list_objects("calls")

    # Every third request is throttled, and each upload's first completion fails after its status of 200.
    request_numbers, failed_paths = itertools.count(), set()

    def choose_transient_fault(method, path):
        if method == "POST" and "uploadId" in path and path not in failed_paths:
            failed_paths.add(path)
            return 200, "InternalError"
        return (503, "SlowDown") if next(request_numbers) % 3 == 0 else None

    proxy.choose_fault = choose_transient_fault
    wait_until(lambda: count_chunks(cluster) == 0, "all chunks are removed")
    proxy.choose_fault = lambda method, path: None
    objects = list_segment_objects(s3)
    assert failed_paths and any("-" in entry["ETag"] for entry in objects)
    proxy.requests.clear()
    assert {call_id: fetch_dump(cluster, call_id) for call_id in dumps} == dumps
    assert any(method == "GET" and path.endswith(".segment") for method, path in proxy.requests)

    proxy.choose_fault = lambda method, path: (503, "ServiceUnavailable")
    assert "503" in cluster.run_client("fetch", "expiring", "-o", os.devnull, exit_codes=[1]).stderr
    proxy.choose_fault = lambda method, path: None
    cluster.run_client("keep", "kept")
    cluster.run_client("delete", "deleted")
    cluster.run_client("fetch", "deleted", exit_codes=[4])
    kept_dump = fetch_dump(cluster, "kept")

    # Other files fill the first page before an object, and a crash has left an upload.
    for number in range(PAGE_SIZE):
        s3.call_api("put_object", Bucket="calls", Key=f"{objects[0]['Key'][:-8]} {number}&", Body=b"x")
    foreign_count = len(s3.list_objects("calls")) - len(objects)
    s3.call_api("create_multipart_upload", Bucket="calls", Key=objects[0]["Key"])
    wait_until(lambda: "Uploads" not in s3.call_api("list_multipart_uploads", Bucket="calls"),
               "the upload is aborted")
    wait_until(lambda: any("continuation-token" in path for _, path in proxy.requests),
               "a second page is read")
    wait_until(lambda: not list_alerts(cluster, "object_store_delayed"), "the alert has ended")
    assert list_alerts(cluster, "objects_lost") == []

    wait_until(lambda: not list_segment_objects(s3), "the objects have expired", 240)
    assert len(s3.list_objects("calls")) == foreign_count
    cluster.run_client("fetch", "expiring", exit_codes=[4])
    assert fetch_dump(cluster, "kept") == kept_dump
    assert list_alerts(cluster, "objects_lost") == []


def test_check_config_tries_the_credentials(stack, s3, proxy, tmp_path):
    host = create_host(stack, tmp_path / "node")
    proxy.listen_in_namespace(host.namespace)

    def check_config(options, exit_code, environment=None):
        return host.run_command(
            CALLCAP, "check-config", "--name=s3", "--roles=store,index", "--standalone",
            "--listen=127.0.0.1:7100", f"--credentials={s3.credentials}/server",
            f"--data-directory={tmp_path}/data", *options, exit_codes=[exit_code],
            environment=environment).stderr

    url, key_id, secret, ca_file = options = s3.get_node_options("calls")
    check_config(options, 0)
    assert s3.list_objects("calls") == []
    check_config(["--object-store= s3://calls/ "], 0, {
        "AWS_ENDPOINT_URL": f"https://127.0.0.1:{PROXY_PORT}", "AWS_CA_BUNDLE": ca_file.split("=")[1],
        "AWS_ACCESS_KEY_ID": key_id.split("=")[1], "AWS_SECRET_ACCESS_KEY": secret.split("=")[1] + "\r\n"})
    message = check_config(s3.get_node_options("calls", secret="wrong-secret"), 1)
    assert "SignatureDoesNotMatch" in message and "wrong-secret" not in message
    assert "InvalidAccessKeyId" in check_config([url, "--object-store-access-key-id=X", secret, ca_file], 1)
    assert "NoSuchBucket" in check_config(s3.get_node_options("absent"), 1)
    assert "certificate" in check_config([url, key_id, secret], 1)
    assert "AWS_SECRET_ACCESS_KEY" in check_config([url, key_id], 1)
    proxy.choose_fault = lambda method, path: (403, "AccessDenied") if method == "DELETE" else None
    assert "DELETE" in check_config(options, 1)
