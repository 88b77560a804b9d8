"""Looks up a call whose only SIP is on a TLS connection for which the node has no key."""

import json
import time

import pytest
from capture_files import Packet
from test_page import send_frames
from test_split_cases import parse_time_us

from tests.audit.frames import Dialog
from tests.audit.plan import Plan
from tests.audit.tls import TlsEncoder, create_certificate
from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live

CALLER, GATEWAY = ("198.18.0.1", 40000), ("198.18.0.2", 5061)
UNPUBLISHED_REASONS = ("index_lag", "not_yet_indexed")


def list_frames(directory):
    create_certificate(directory)
    encoder = TlsEncoder(Plan(0, 0, 0, 0, [], [], [], []), directory, "gw1")
    dialog = Dialog("hidden", "a", "b", "+15550000001", "+16660000001", (CALLER[0],), GATEWAY[0],
                    tls_host=CALLER[0])
    messages = [(False, dialog.build_message("INVITE", 1, 0, (CALLER[0], 4000))),
                (True, dialog.build_message("INVITE", 1, 486, None))]
    return [Packet("", 0, frame) for message in messages
            for _, frame in encoder.build_frames((CALLER, GATEWAY), *message)]


def test_not_found_names_a_connection_that_was_not_decrypted(tmp_path):
    (tmp_path / "no-keys").touch()
    gateway = {"name": "gw1", "interfaces": [{"name": "core", "addresses": [GATEWAY[0]]}],
               "options": [f"--tls-key-log={tmp_path}/no-keys"]}
    with start_cluster(add_dedicated_nodes({"nodes": [gateway]})) as cluster:
        send_frames(cluster, list_frames(tmp_path))
        send_time = time.time()

        def list_outages():
            answer = json.loads(cluster.get_resource("index1", "/v1/calls/hidden").body)
            return [outage for outage in answer["outages"] if parse_time_us(outage["start"]) / 1e6 < send_time
                    and send_time - 1 < parse_time_us(outage["end"]) / 1e6]

        wait_until(lambda: "tls_undecrypted" in cluster.run_client("status").stdout, "gw1 raises its alert")
        wait_until(lambda: all(outage["reason"] not in UNPUBLISHED_REASONS for outage in list_outages()),
                   "gw1 has published the time of the call")
        assert list_outages()
