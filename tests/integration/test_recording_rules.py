"""Recording rules on the calls of one gateway, through the CLI, the API and the page."""

import json
import struct
import time

import pytest
from capture_files import read_pcapng
from synthetic_call import SyntheticCall, encode_udp
from test_page import send_frames

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live

RTP_HEADER_END = 54
SECTION = "m=audio {} RTP/AVP 0 101\r\na=rtpmap:101 telephone-event/8000"
DURATION = 12
PAUSE_START, PAUSE_END = 3, 9
COMMANDS = [
    "--pause-header",
    "X-Record=off",
    "--resume-header",
    "X-Record: on",
    "--pause-dtmf",
    "*7",
    "--resume-dtmf",
    "*8",
]
RULES = {
    "number": ["--number", "+1 (202) 555-0102", "--record", "headers"],
    "peer": ["--peer", "198.18.0.64/28", "--record", "signaling"],
    "header": ["--header", "x-customer=Acme", "--record", "headers"],
    "pause": ["--header", "X-Service=payment", *COMMANDS],
    "retention": ["--header", "X-Service=brief", "--payload-retention", "1min"],
    "removed": ["--header", "X-Service=removed", "--record", "signaling"],
}


def send_info(call, time, headers="", digit=None):
    number = 10 + len(call.packets)
    body = f"Signal={digit}\r\nDuration=100\r\n" if digit else ""
    call.caller.send_sip(time, "INFO sip:b@example.com SIP/2.0", f"{number} INFO", body)
    header = f"{headers}Content-Type: application/dtmf-relay".encode()
    text = call.packets.pop()[1][28:].replace(b"Content-Type: application/sdp", header)
    call.packets.append((time, encode_udp((call.caller.host, 5060), (call.callee.host, 5060), text)))
    call.callee.send_sip(time + 0.005, "SIP/2.0 200 OK", f"{number} INFO")


def send_audio_with_digits(party, digits, padding=b""):
    """`digits` has the digit for each start time."""
    start = 0
    for event_time, digit in sorted(digits.items()):
        party.send_rtp(start, event_time)
        for index, flags in enumerate([0x0A, 0x8A, 0x8A]):
            party.sequence_number += 1
            timestamp = party.timestamp_offset + round(event_time * 8000)
            header = struct.pack("!BBHII", 0x80, 101, party.sequence_number, timestamp, party.ssrc)
            event = bytes(["0123456789*#".index(digit), flags, 0, 160])
            party.send_datagram(event_time + index * 0.02, header + event + padding)
        start = event_time + 0.06
    party.send_rtp(start, DURATION)


def make_calls():
    payment = {"invite_headers": "X-Service: payment\r\n"}
    options = {
        "number": {},
        "national": {},
        "peer": {"caller_host": "198.18.0.70"},
        "unselected": {},
        "header": {"invite_headers": "X-Customer: other, acme;branch=2\r\n"},
        "pause_header": payment,
        "pause_rtp": payment,
        "pause_padded_rtp": payment,
        "pause_info": payment,
        "never_paused": payment,
        "not_pausable": {},
        "retention": {"invite_headers": "X-Service: brief\r\n"},
        "removed": {"invite_headers": "X-Service: removed\r\n"},
    }
    calls = {}
    commands = {
        PAUSE_START - 0.2: "*",
        PAUSE_START: "7",
        4: "4",
        6: "1",
        PAUSE_END - 0.2: "*",
        PAUSE_END: "8",
    }
    for index, (call_id, settings) in enumerate(options.items()):
        call = calls[call_id] = SyntheticCall(
            DURATION, SECTION, call_id=call_id, port=20000 + 2 * index, **settings
        )
        call.caller.ssrc += 2 * index
        call.callee.ssrc += 2 * index
        digits = commands if call_id in ("pause_rtp", "pause_padded_rtp", "not_pausable") else {5: "4"}
        send_audio_with_digits(call.caller, digits, padding=bytes(4 * (call_id == "pause_padded_rtp")))
        call.callee.send_rtp(-0.1, DURATION, is_lost=lambda packet_index: packet_index % 5 == 1)
        send_info(call, 7, digit="1")
    for call_id in "pause_header", "not_pausable":
        send_info(calls[call_id], PAUSE_START, "X-Record: off\r\n")
        send_info(calls[call_id], PAUSE_END, "X-Record: on\r\n")
    for event_time, digit in commands.items():
        send_info(calls["pause_info"], event_time, digit=digit)
    for call_id, number in ("number", b"+12025550102"), ("national", b"202-555-0102"):
        calls[call_id].packets = [
            (t, packet.replace(b"+12025550101", number)) for t, packet in calls[call_id].packets
        ]
    return calls


CALLS = make_calls()


@pytest.fixture(scope="module")
def cluster():
    gateway = {"name": "gw1", "interfaces": [{"name": "core", "addresses": ["198.18.0.2"]}]}
    with start_cluster(add_service_nodes({"nodes": [gateway]})) as cluster:
        cluster.rule_ids = {
            name: cluster.run_client("rule", "add", *options).stdout.strip()
            for name, options in RULES.items()
        }
        cluster.run_client("rule", "remove", cluster.rule_ids["removed"])
        time.sleep(5)
        frames = [frame for call in CALLS.values() for frame in call.list_frames()]
        send_frames(cluster, sorted(frames, key=lambda frame: frame.time))
        yield cluster


def fetch_call(cluster, call_id):
    """Returns the frames and the manifest."""
    path = cluster.directory / "call.pcapng"
    cluster.run_client("fetch", call_id, "--wait", "-o", path)
    manifest = json.loads(cluster.get_resource("index1", f"/v1/calls/{call_id}").body)
    frames = sorted(frame for _, _, frame in read_pcapng(path))
    assert len(frames) == manifest["packet_count"]
    return frames, manifest


def is_rtp(frame):
    return frame[42] == 0x80


def list_sent_frames(call_id):
    return sorted(packet.frame for packet in CALLS[call_id].list_frames())


def mask_digit(frame):
    body = frame.partition(b"\r\n\r\n")[2]
    return (
        frame.replace(body, b"X" * len(body)) if body.startswith(b"Signal=") and not is_rtp(frame) else frame
    )


def assert_only_gaps_of_rule(cluster, manifest, rule_name):
    assert manifest["gaps"]
    for gap in manifest["gaps"]:
        assert gap["reason"] == "not_recorded" and cluster.rule_ids[rule_name] in gap["message"]


def test_invalid_rules_are_refused(cluster):
    for options, message in [
        ([], "exactly one"),
        (["--number", "+4420*"], "prefix"),
        (["--peer", "x"], "x"),
        (["--header", "X-A"], "NAME=VALUE"),
        (["--header", "Via=a"], "Via"),
        (["--number", "5550100", "--record", "none"], "expected signaling"),
        (["--number", "5550100", "--pause-dtmf", "*1"], "resume"),
        (["--number", "5550100", "--pause-dtmf", "*1", "--resume-dtmf", "41"], "card number"),
        (["--number", "5550100", "--payload-retention", "31d"], "payload_retention"),
    ]:
        assert message in cluster.run_client("rule", "add", *options, exit_codes=[2]).stderr
    assert (
        "no rule"
        in cluster.run_client("rule", "remove", cluster.rule_ids["removed"], exit_codes=[1, 4]).stderr
    )
    token = cluster.run_client("token", "create", "listener", "--scope", "media").stdout.strip()
    assert cluster.get_resource("index1", "/v1/rules", token).status == 403


def test_rules_are_listed_and_audited(cluster):
    rules = json.loads(cluster.run_client("rule", "list", "--json").stdout)["rules"]
    assert [rule["id"] for rule in rules] == list(cluster.rule_ids.values())[:-1]
    assert "number +12025550102" in cluster.run_client("rule", "list").stdout
    entries = json.loads(cluster.run_client("audit", "--json").stdout)["entries"]
    subjects = {(entry["action"], entry["subject"]) for entry in entries}
    assert ("add_rule", f"id={cluster.rule_ids['number']} number=+12025550102 record=headers") in subjects
    assert any(
        action == "remove_rule" and cluster.rule_ids["removed"] in subject for action, subject in subjects
    )


def test_page_adds_and_removes_a_rule(cluster, browser):
    browser.sign_in(f"{cluster.description['urls'][0]}/#/policy", cluster.token)
    browser.wait_for_element(".rules td", "peer 198.18.0.64/28")
    browser.wait_for_element("button", "Add rule").click()
    browser.wait_for_element("[role=alert]", "exactly one of")
    browser.wait_for_element("[name=value]").send_keys("+44 20 7946 0999")
    browser.wait_for_element("[name=days]").send_keys("3")
    browser.wait_for_element("button", "Add rule").click()
    browser.wait_for_element(".rules td", "3 days")
    browser.wait_for_element("[name=filter]").send_keys("79460999")
    browser.wait_for_element("button", "Remove").click()
    browser.wait_for_element(".rules", "No rule matches")
    assert "79460999" not in cluster.run_client("rule", "list").stdout


@pytest.mark.parametrize("call_id", ["unselected", "removed", "never_paused", "not_pausable", "retention"])
def test_call_that_no_rule_limits_is_complete(cluster, call_id):
    frames, manifest = fetch_call(cluster, call_id)
    assert frames == list_sent_frames(call_id) and manifest["gaps"] == []


@pytest.mark.parametrize(
    "call_id, rule_name", [("number", "number"), ("national", "number"), ("header", "header")]
)
def test_headers_and_findings_remain_without_payloads_and_digits(cluster, call_id, rule_name):
    frames, manifest = fetch_call(cluster, call_id)
    assert frames == sorted(
        frame[:RTP_HEADER_END] if is_rtp(frame) else mask_digit(frame) for frame in list_sent_frames(call_id)
    )
    assert_only_gaps_of_rule(cluster, manifest, rule_name)
    assert "packet_loss" in [finding["kind"] for finding in manifest["findings"]]
    assert b"not recorded" in cluster.get_resource("index1", f"/v1/calls/{call_id}/wav").body


def test_only_signaling_remains_also_after_keep(cluster, browser):
    for _ in range(2):
        frames, manifest = fetch_call(cluster, "peer")
        assert frames == sorted(mask_digit(frame) for frame in list_sent_frames("peer") if not is_rtp(frame))
        assert_only_gaps_of_rule(cluster, manifest, "peer")
        cluster.run_client("keep", "peer")
    browser.sign_in(f"{cluster.description['urls'][0]}/#/calls/peer", cluster.token)
    browser.wait_for_element("td", cluster.rule_ids["peer"])


@pytest.mark.parametrize("call_id", ["pause_header", "pause_rtp", "pause_padded_rtp", "pause_info"])
def test_pause_leaves_out_only_its_own_time(cluster, call_id):
    frames, manifest = fetch_call(cluster, call_id)
    assert_only_gaps_of_rule(cluster, manifest, "pause")
    assert len(manifest["gaps"]) == 1 and set(frames) <= {
        variant for frame in list_sent_frames(call_id) for variant in (frame, mask_digit(frame))
    }
    for packet_time, packet in CALLS[call_id].packets:
        frame = b"\2" * 12 + b"\x08\0" + packet
        if PAUSE_START + 0.01 < packet_time < PAUSE_END - 0.01:
            assert frame not in frames or not is_rtp(frame) and frame == mask_digit(frame)
        elif is_rtp(frame) and not PAUSE_START - 0.01 <= packet_time <= PAUSE_END + 0.01:
            assert frame in frames


def test_payloads_of_one_rule_expire_early(cluster):
    def has_expired():
        return not any(
            is_rtp(frame) and frame[RTP_HEADER_END:] for frame in fetch_call(cluster, "retention")[0]
        )

    wait_until(has_expired, "the payloads have expired", 60)
    assert [gap["reason"] for gap in fetch_call(cluster, "retention")[1]["gaps"]] == ["payload_expired"]
    assert fetch_call(cluster, "unselected")[0] == list_sent_frames("unselected")
