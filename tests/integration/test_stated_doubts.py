"""The commands, the headers and the page state possible gaps and unconfirmed ends."""

import pytest
from synthetic_call import SyntheticCall
from test_page import open_sealed_call, send_frames

from tools.harness.cluster import add_service_nodes, get_call_path, start_cluster
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live


def list_frames():
    frames = []
    for index, (call_id, duration) in enumerate([("ended", 1), ("silent", None)]):
        call = SyntheticCall(duration, call_id=call_id, from_tag=f"tag{index}", port=20000 + 2 * index)
        for party in call.caller, call.callee:
            party.ssrc += 2 * index
            party.send_rtp(0, 1)
        frames += call.list_frames()
    return sorted(frames, key=lambda frame: frame.time)


@pytest.fixture(scope="module")
def cluster():
    """gw1 has a call with a BYE and one without. The sniffer of the unused gateway `standby` is down."""
    gateways = [{"name": name, "interfaces": [{"name": "core", "addresses": [address]}]}
                for name, address in [("gw1", "198.18.0.2"), ("standby", "198.18.0.3")]]
    with start_cluster(add_service_nodes({"nodes": gateways}, store_count=3)) as cluster:
        cluster.kill_node("standby")
        send_frames(cluster, list_frames())
        for call_id in "ended", "silent":
            wait_until(lambda: cluster.get_resource("index1", get_call_path(call_id)).status == 200,
                       f"{call_id} is sealed", 120)
        yield cluster


def test_commands_list_the_possible_gap(cluster, tmp_path):
    messages = cluster.run_client("fetch", "ended", "-o", tmp_path).stderr.splitlines()
    [line] = [line for line in messages if "gap:" in line]
    assert line.startswith("possible gap: standby")
    gaps, possible_gaps = cluster.run_client("show", "ended").stdout.split("\nPossible gaps\n")
    assert "standby" not in gaps and possible_gaps.startswith("  standby")


@pytest.mark.parametrize("call_id, is_confirmed", [("ended", True), ("silent", False)])
def test_every_client_says_whether_the_end_is_confirmed(cluster, browser, call_id, is_confirmed):
    headers = cluster.get_resource("index1", get_call_path(call_id) + "/pcapng").headers
    assert headers["Callcap-End-Confirmed"] == str(is_confirmed).lower()
    assert (headers["Callcap-Gap-Count"], headers["Callcap-Possible-Gap-Count"]) == ("0", "1")
    assert ("The end is not confirmed" in cluster.run_client("show", call_id).stdout) != is_confirmed
    open_sealed_call(cluster, browser, call_id)
    badges = [badge.text.lower() for badge in browser.select_elements("main header .badge")]
    assert badges[:3] == ["sealed", "no gaps", "1 possible gap"]
    assert badges[3:] == ([] if is_confirmed else ["end not confirmed"])
    browser.wait_for_element("td", "standby may have had another attempt")
