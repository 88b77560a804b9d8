"""Holds and erasure by number, and the rule for calls with a finding, on a cluster with a short retention."""

import json
import time

import pytest
from capture_files import read_pcapng
from synthetic_call import SyntheticCall
from test_page import send_frames

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.faults.network import partition_node
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live

HELD, ERASED, OTHER_COUNTRY, PAGE = "+12025550102", "+12025550103", "+42025550103", "+12025550104"
FORKED = "+12025550105"
CALLERS = {
    "held": HELD,
    "held_and_kept": HELD,
    "erased": ERASED,
    "erased_national": "202-555-0103",
    "spared": ERASED,
    "other_country": OTHER_COUNTRY,
    "page": PAGE,
    "forked": FORKED,
    "expiring": "+12025550101",
    "one_way": "+12025550101",
}
RETENTION_SECONDS = 110


def make_call(call_id, number, index):
    call = SyntheticCall(3, call_id=call_id, port=20000 + 2 * index)
    for party in [call.caller] if call_id == "one_way" else [call.caller, call.callee]:
        party.ssrc += 2 * index
        party.send_rtp(0, 3)
    if call_id == "forked":
        # A second INVITE with another branch, which can also be another call.
        for seconds, packet in SyntheticCall(0, call_id=call_id, port=21000).packets:
            packet = packet.replace(b"z9hG4bK", b"z9hG4bL").replace(b"tag=to-", b"tag=t2-")
            call.packets.append((seconds + 0.05, packet))
        call.packets.append((3.1, call.packets[3][1].replace(b"tag=to-", b"tag=t2-")))
        call.packets.append((3.11, call.packets[4][1].replace(b"tag=to-", b"tag=t2-")))
    call.packets = [(t, packet.replace(b"+12025550101", number.encode())) for t, packet in call.packets]
    return call


def send_calls(cluster, callers, first_index=0):
    calls = [make_call(*item, first_index + index) for index, item in enumerate(callers.items())]
    send_frames(
        cluster,
        sorted((frame for call in calls for frame in call.list_frames()), key=lambda frame: frame.time),
    )


@pytest.fixture(scope="module")
def cluster():
    gateway = {
        "name": "gw1",
        "roles": ["sniffer"],
        "interfaces": [{"name": "core", "addresses": ["198.18.0.2"]}],
    }
    options = [f"--retention={RETENTION_SECONDS}s", "--payload-retention=70s"]
    with start_cluster(add_service_nodes({"nodes": [gateway]}, store_count=1), options) as cluster:
        cluster.run_client("rule", "add", "--finding", "any", "--payload-retention", f"{RETENTION_SECONDS}s")
        send_calls(cluster, CALLERS)
        cluster.end_time = time.time()
        assert "2 will be kept once they are sealed" in cluster.run_client("keep", "--number", HELD).stdout
        for call_id in CALLERS:
            cluster.run_client("fetch", call_id, "--wait", "-o", "/dev/null")
        yield cluster


def get_manifest(cluster, call_id):
    return json.loads(cluster.get_resource("index2", f"/v1/calls/{call_id}").body)


def has_audio(cluster, call_id):
    path = cluster.directory / "call.pcapng"
    cluster.run_client("fetch", call_id, "-o", path)
    sizes = {len(frame) for _, _, frame in read_pcapng(path) if frame[42] == 0x80}
    return sizes == {214}


def list_holds(cluster):
    return json.loads(cluster.run_client("keep", "--list", "--json").stdout)


def test_hold_covers_calls_that_are_sealed_later(cluster):
    assert "is kept" in cluster.run_client("delete", "held", exit_codes=[1]).stderr
    wait_until(lambda: get_manifest(cluster, "held")["is_kept"], "the call is kept")
    for call_id in "held_and_kept", "spared":
        cluster.run_client("keep", call_id)
    holds = list_holds(cluster)
    assert [hold["number"] for hold in holds["holds"]] == [HELD]
    assert sorted(call["from"] for call in holds["calls"]) == [HELD, ERASED]
    assert "release that number" in cluster.run_client("keep", "held", "--release", exit_codes=[1]).stderr


def test_ambiguous_number_and_missing_confirmation_erase_nothing(cluster):
    for command in ["keep"], ["delete", "--yes"]:
        message = cluster.run_client(*command, "--number", "202 555 0103", exit_codes=[2]).stderr
        assert ERASED in message and OTHER_COUNTRY in message
    result = cluster.run_client("delete", "--number", ERASED, exit_codes=[2])
    erased, spared = result.stdout.split("which are spared")
    assert (
        get_manifest(cluster, "erased_national")["id"] in erased
        and get_manifest(cluster, "spared")["id"] in spared
    )
    assert "--yes" in result.stderr and get_manifest(cluster, "erased")["state"] == "sealed"


def test_erasure_spares_kept_calls_and_erases_the_number_from_the_audit_log(cluster):
    cluster.run_client("search", "--from", "(202) 555-0103")
    erased_id = get_manifest(cluster, "erased")["id"]
    output = cluster.run_client("delete", "--number", ERASED, "--yes").stdout
    assert "2 calls are erased; 1 kept calls are spared" in output
    states = {call_id: get_manifest(cluster, call_id)["state"] for call_id in CALLERS}
    assert [call_id for call_id, state in states.items() if state != "sealed"] == [
        "erased",
        "erased_national",
    ]
    entries = json.loads(cluster.run_client("audit", "--json", "--limit", 1000).stdout)["entries"]
    subjects = [entry["subject"] for entry in entries]
    assert not any("0103" in subject for subject in subjects if "number=" in subject or "from=" in subject)
    assert any("from=[erased]" in subject for subject in subjects) and f"number={HELD}" in subjects
    assert any(entry["action"] == "delete" and erased_id in entry["subject"] for entry in entries)


def test_erasure_spares_a_call_that_may_include_another(cluster):
    command = "delete", "--number", FORKED, "--yes"
    message = cluster.run_client(*command).stdout.splitlines()[-1]
    manifest = get_manifest(cluster, "forked")
    assert manifest["state"] == "sealed" and f"--include-other-call: {manifest['id']}" in message
    assert "1 calls are erased" in cluster.run_client(*command, "--include-other-call").stdout
    assert get_manifest(cluster, "forked")["state"] == "not_found"


def test_page_holds_releases_and_erases_a_number(cluster, browser):
    browser.sign_in(f"{cluster.description['urls'][0]}/#/policy", cluster.token)
    browser.wait_for_element(".holds td", HELD)
    browser.wait_for_element("[name=number]").send_keys(PAGE)
    browser.wait_for_element("button", "Keep its calls").click()
    browser.wait_for_element(".holds td", PAGE)
    browser.wait_for_element("button", "List calls to erase").click()
    browser.wait_for_element("h3", "which are spared (1)")
    browser.select_elements(".holds button")[-1].click()
    browser.switch_to.alert.accept()
    browser.wait_for_element("[role=status]", "1 calls are released")
    browser.wait_for_element("button", "List calls to erase").click()
    browser.wait_for_element("button", f"Erase 1 calls of {PAGE}").click()
    browser.switch_to.alert.accept()
    browser.wait_for_element("[role=status]", "1 calls are erased")
    assert get_manifest(cluster, "page")["state"] == "not_found"


def test_only_a_call_with_a_finding_or_a_hold_outlasts_the_payload_retention(cluster):
    time.sleep(max(0, cluster.end_time + 76 - time.time()))
    assert [has_audio(cluster, call_id) for call_id in ("expiring", "one_way", "held")] == [False, True, True]
    assert not get_manifest(cluster, "one_way")["is_kept"]


def test_erasure_outlasts_its_node_and_reaches_the_calls_of_an_isolated_sniffer(cluster):
    with partition_node(cluster, "gw1"):
        send_calls(cluster, {"unpublished": ERASED}, 100)
        output = cluster.run_client("delete", "--number", ERASED, "--yes").stdout
        assert "unpublished calls of gw1" in output
        cluster.kill_node("index1")
    wait_until(
        lambda: "unpublished" in cluster.run_client("search", "--number", ERASED, "--json").stdout,
        "the sniffer has published the call",
    )


def test_released_calls_expire(cluster):
    wait_until(
        lambda: get_manifest(cluster, "expiring")["state"] == "not_found", "the retention has passed", 60
    )
    assert has_audio(cluster, "held")
    assert (
        "1 calls are released; 1 stay kept"
        in cluster.run_client("keep", "--number", HELD, "--release").stdout
    )
    cluster.run_client("keep", "spared", "--release")
    cluster.run_client("keep", "spared")
    wait_until(
        lambda: get_manifest(cluster, "held")["state"] == "not_found", "the released call has expired", 60
    )
    assert has_audio(cluster, "held_and_kept") and has_audio(cluster, "spared")
    wait_until(lambda: not list_holds(cluster)["erasures"], "another node has finished the erasure", 60)
    assert get_manifest(cluster, "unpublished")["state"] == "not_found" and not list_holds(cluster)["holds"]
