"""Shows by mutation of a correct record that each check of tests/audit can fail."""

import io
import json
import re
import struct
import wave
from dataclasses import dataclass, field, replace
from datetime import datetime, timezone
from itertools import zip_longest
from pathlib import Path
from urllib.parse import quote

import pytest

from tests import audit
from tests.audit.calls import draw_calls
from tests.audit.plan import Fault, Plan
from tests.audit.record import Exchange, Record
from tests.audit.run_checks import check_run
from tests.audit.traffic import compute_truth
from tests.audit.views import decode_mu_law

PLAN = Plan(469, 1_800_000_000, 25, 0.05, ["proxy1"], ["relay1"], ["gw1"], [])
[CALL] = draw_calls(PLAN)
TRUTH = compute_truth(PLAN, CALL)
PACKETS = [(observation, TRUTH[observation].time) for observation in sorted(TRUTH, key=TRUTH.get)]
RELAY_PACKET = [packet for packet in PACKETS if packet[0][0] == "relay1/core"][20]
LOSS_TIME = RELAY_PACKET[1]
INCOMPLETE_PACKETS = [packet for packet in PACKETS if packet != RELAY_PACKET]
FINDINGS = [{"kind": "media_to_wrong_address"}]
PROXY_FAILURE = Fault("proxy1", "power_loss", 0, 30)
RELAY_FAILURE = Fault("relay1", "power_loss", 0, 30)
OVERLOAD = Fault("relay1", "overload", 0, 30)


def format_time(seconds):
    return datetime.fromtimestamp(PLAN.start_unix_seconds + seconds, timezone.utc).isoformat()


def add_padding(data):
    return data + bytes(-len(data) % 4)


def build_block(block_type, fields, option_code, option):
    body = add_padding(fields) + struct.pack("<HH", option_code, len(option)) + add_padding(option) + bytes(4)
    return struct.pack("<II", block_type, len(body) + 12) + body + struct.pack("<I", len(body) + 12)


def build_pcapng(packets, comment=b""):
    points = sorted({point for point, _, _ in TRUTH})
    blocks = [build_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1), 1, comment)]
    blocks += [build_block(1, struct.pack("<HHI", 1, 0, 0), 2, point.encode()) for point in points]
    for (point, is_outbound, frame), time in packets:
        high, low = divmod(round((PLAN.start_unix_seconds + time) * 1e6), 1 << 32)
        fields = struct.pack("<IIIII", points.index(point), high, low, len(frame), len(frame)) + frame
        blocks.append(build_block(6, fields, 2, struct.pack("<I", 1 + is_outbound)))
    return b"".join(blocks)


@dataclass(frozen=True)
class Answer:
    operation: str
    status: int
    body: object = b""
    headers: dict = field(default_factory=dict)
    start: float = CALL.end + 61
    duration: float = 0.001
    leg_index: int = 0


def build_revision(packets=PACKETS, comment=b"relay1 gw1 node_down ambiguous shed", revision="a", **fields):
    manifest = {"id": "id", "from": CALL.get_caller_number(), "to": CALL.get_callee_number(),
                "findings": FINDINGS, "final_status": 200, "end_reason": "bye",
                "start": format_time(CALL.start), "end": format_time(CALL.end),
                "state": "sealed", "revision": revision, "call_ids": CALL.get_call_ids(), "gaps": [],
                "sealed_at": format_time(CALL.end + 45), "packet_count": len(packets),
                "is_end_confirmed": True, **fields}
    headers = {"Callcap-Id": "id", "Callcap-Revision": revision,
               "Callcap-Gap-Count": str(len(manifest["gaps"])),
               "Callcap-End-Confirmed": json.dumps(manifest["is_end_confirmed"])}
    return [Answer("manifest", 200, manifest), Answer("dump", 200, build_pcapng(packets, comment), headers)]


def build_revocation(is_manifest_confirmed=False, is_dump_confirmed=False):
    fields = {"revision": "c", "end_reason": "capture_lost", "gaps": build_gaps()}
    answers = [build_revision(is_end_confirmed=is_manifest_confirmed, **fields)[0],
               build_revision(is_end_confirmed=is_dump_confirmed, **fields)[1], UNSEALED]
    return [replace(answer, start=CALL.end + 50) for answer in answers]


def build_view(operation, body):
    return [*SEALED, replace(SEALED[1], operation=operation, body=body)]


def build_pcap(packets):
    data = bytes(24)
    for (_, _, frame), time in packets:
        seconds, microseconds = divmod(round((PLAN.start_unix_seconds + time) * 1e6), 10 ** 6)
        data += struct.pack("<IIII", seconds, microseconds, len(frame), len(frame)) + frame
    return data


def build_messages(packets):
    return {"messages": [{"text": text.decode()} for text in {frame[42:] for (_, _, frame), _ in packets}]}


def build_wav(*points):
    channels = [b"".join(frame[54:] for (point, is_outbound, frame), _ in PACKETS
                         if point == channel_point and not is_outbound and len(frame) == 214)
                for channel_point in points]
    output = io.BytesIO()
    with wave.open(output, "wb") as file:
        file.setparams((2, 2, 8000, 0, "NONE", ""))
        file.writeframes(b"".join(struct.pack("<hh", *map(decode_mu_law, codes))
                                  for codes in zip_longest(*channels, fillvalue=0xFF)))
    return output.getvalue()


def build_gaps(node="relay1", start=0, end=30, reason="node_down"):
    return [{"node": node, "start": format_time(start), "end": format_time(end), "reason": reason}]


def build_not_found(outages):
    return Answer("manifest", 404, {"state": "not_found", "outages": outages}, leg_index=1)


def swap_with_next(index):
    (first, first_time), (second, second_time) = PACKETS[index:index + 2]
    return [*PACKETS[:index], (second, first_time), (first, second_time), *PACKETS[index + 2:]]


def find_violations(directory, answers, faults=(), send_microseconds=20, logged_counts=(5, 5),
                    listed_count=1):
    record = Record(directory)
    entries = [{"time": format_time(index), "node": "index1", "action": action, "subject": "id"}
               for action, count in zip(("fetch", "show", "search", "delete"), (*logged_counts, 1, 1))
               for index in range(count)]
    is_sealed = any((answer.operation, answer.status) == ("manifest", 200) for answer in answers)
    calls = [{"id": "id", "state": "sealed", "start": format_time(CALL.start)}] * listed_count * is_sealed
    pages = [Answer("audit_log", 200, {"entries": entries}), Answer("listing", 200, {"calls": calls})]
    for index, answer in enumerate([*answers, *pages]):
        body = answer.body if isinstance(answer.body, bytes) else json.dumps(answer.body).encode()
        suffix = "/pcapng" if answer.operation == "dump" else ""
        request = f"GET /v1/calls/{quote(CALL.get_call_ids()[answer.leg_index])}{suffix}"
        start = answer.start + index * 0.01
        record.write_exchange(Exchange(0, answer.operation, "index1", request, start, start + answer.duration,
                                       answer.status, answer.headers, record.write_body(body)))
    (directory / "emitter-relay1.jsonl").write_text(json.dumps(
        {"node": "relay1", "second": 1, "lateness": 0, "send_microseconds": [[send_microseconds, 10]]}))
    return set(check_run(replace(PLAN, faults=list(faults)), directory, process_count=1).violations)


SEALED = build_revision()
SEALED_WITH_GAP = build_revision(INCOMPLETE_PACKETS, gaps=build_gaps(), revision="b")
UNSEALED = Answer("manifest", 409, {"state": "not_yet_sealed", "message": "not yet sealed"},
                  {"Retry-After": "5"}, start=CALL.start + 6)
SHED = Answer("manifest", 410, {"state": "not_captured", "node": "relay1", "time": format_time(CALL.start),
                                "reason": "call_limit"})
SIGNALING_PACKETS = [packet for packet in PACKETS if TRUTH[packet[0]].is_signaling]
FIRST_OBSERVATIONS = [packet for packet in PACKETS if packet[0][1] or packet[0][0].endswith("access")]
SHORT_GAP = build_gaps(start=LOSS_TIME + 0.02)

# The expected violation, the recorded answers, and further arguments of find_violations.
CASES = [
    (None, [UNSEALED, *SEALED, *SEALED], {}),
    (None, SEALED_WITH_GAP + SEALED, {"faults": [RELAY_FAILURE]}),
    (None, SEALED_WITH_GAP, {"faults": [RELAY_FAILURE]}),
    (None, [SHED], {"faults": [OVERLOAD]}),
    (None, [*SEALED, build_not_found(build_gaps("proxy1"))], {"faults": [PROXY_FAILURE]}),
    (None, build_revocation() + SEALED, {"faults": [RELAY_FAILURE]}),
    ("unconfirmed_end", build_revision(is_end_confirmed=False), {}),
    ("state_regression", build_revocation(is_manifest_confirmed=True) + SEALED, {"faults": [RELAY_FAILURE]}),
    ("state_regression", build_revocation(is_dump_confirmed=True) + SEALED, {"faults": [RELAY_FAILURE]}),
    ("dump_shrank", build_revocation() + SEALED_WITH_GAP, {"faults": [RELAY_FAILURE]}),
    ("unverified_call", [UNSEALED], {}),
    ("unverified_call", SEALED[:1], {}),
    ("late_seal", [replace(UNSEALED, start=CALL.end + 60.5), *SEALED], {}),
    ("late_seal", build_revision(sealed_at=format_time(CALL.end + 60.5)), {}),
    ("sealed_in_progress", [replace(SEALED[0], start=CALL.end - 0.5), *SEALED], {}),
    ("state_regression", [*SEALED, replace(SHED, leg_index=1)], {"faults": [OVERLOAD]}),
    ("state_regression",
     [*(replace(answer, start=CALL.start) for answer in (UNSEALED, build_not_found([]))), *SEALED], {}),
    ("dump_shrank", SEALED + SEALED_WITH_GAP, {"faults": [RELAY_FAILURE]}),
    ("unstable_revision", SEALED + build_revision(comment=b"changed"), {}),
    ("foreign_packet", build_revision([*PACKETS, (("relay1/core", False, bytes(214)), CALL.end + 3)]), {}),
    ("wrong_legs", build_revision(call_ids=[*CALL.get_call_ids(), "other"]), {}),
    ("wrong_legs", build_revision(call_ids=[]), {}),
    ("duplicate", build_revision([PACKETS[0], *PACKETS]), {}),
    ("node_order", build_revision(swap_with_next(0)), {}),
    ("causal_order", build_revision(swap_with_next(1)), {}),
    ("decreasing_time", build_revision([(PACKETS[0][0], PACKETS[1][1] + 0.01), *PACKETS[1:]]), {}),
    ("wrong_timestamp", build_revision([(observation, time + 0.2) for observation, time in PACKETS]), {}),
    ("wrong_packet_count", build_revision(packet_count=1), {}),
    ("malformed_dump", [*SEALED, Answer("signaling_dump", 200, build_pcapng(PACKETS[:1])[:-4])], {}),
    ("silent_loss", build_revision(INCOMPLETE_PACKETS), {"faults": [RELAY_FAILURE]}),
    ("silent_loss", build_revision(INCOMPLETE_PACKETS, gaps=build_gaps("gw1")), {"faults": [RELAY_FAILURE]}),
    ("silent_loss", build_revision(INCOMPLETE_PACKETS, gaps=SHORT_GAP), {"faults": [RELAY_FAILURE]}),
    ("gap_not_in_file", build_revision(comment=b"", gaps=build_gaps()), {"faults": [RELAY_FAILURE]}),
    ("unexplained_gap", build_revision(gaps=build_gaps()), {"faults": [OVERLOAD]}),
    ("unexplained_gap", build_revision(INCOMPLETE_PACKETS, gaps=build_gaps(reason="shed")), {}),
    ("excessive_gaps", build_revision([packet for packet in PACKETS if packet[0][0] != "relay1/core"],
                                      gaps=build_gaps(reason="ambiguous")), {}),
    ("wrong_not_found", [build_not_found(build_gaps("proxy1"))], {}),
    ("outage_not_named", [*SEALED, build_not_found([])], {"faults": [PROXY_FAILURE]}),
    ("invalid_answer", [replace(UNSEALED, headers={}), *SEALED], {}),
    ("invalid_answer", [replace(SHED, body={"state": "not_captured"})], {"faults": [OVERLOAD]}),
    ("unavailable", [Answer("dump", 503), *SEALED], {}),
    ("slow_answer", [*SEALED, replace(SEALED[1], duration=5.1)], {}),
    ("shed_without_overload", [SHED], {}),
    ("signaling_slowed", SEALED, {"faults": [OVERLOAD], "send_microseconds": 600}),
    ("invalid_token_accepted", [*SEALED, Answer("invalid_token", 200)], {}),
    ("valid_token_refused", [*SEALED, Answer("signaling_dump", 401)], {}),
    ("scope_exceeded", [*SEALED, Answer("signaling_dump", 200, build_pcapng([RELAY_PACKET]))], {}),
    ("deleted_call_returned", [*SEALED, Answer("delete", 200), *SEALED], {}),
    ("unexplained_refusal", [*SEALED, Answer("delete", 409, {"error": "call_may_include_other_call"})], {}),
    ("wrong_search_result", [*SEALED, Answer("search", 200, {"calls": []})], {}),
    ("download_not_logged", SEALED + SEALED, {"logged_counts": (1, 2)}),
    ("action_not_logged", SEALED + SEALED, {"logged_counts": (2, 1)}),
    ("wrong_listing", SEALED, {"listed_count": 0}),
    ("wrong_listing", SEALED, {"listed_count": 2}),
    ("scope_exceeded", [*SEALED, Answer("out_of_scope", 200)], {}),
    ("deleted_call_returned", [*SEALED, Answer("search_deleted", 200, {"calls": [{}]})], {}),
    ("invalid_answer", [SEALED[0], build_revision(gaps=build_gaps())[1]], {}),
    ("unexplained_gap", SEALED_WITH_GAP, {"faults": [replace(RELAY_FAILURE, kind="partition")]}),
    ("unexplained_gap", build_revision(INCOMPLETE_PACKETS, gaps=build_gaps(reason="ambiguous")),
     {"faults": [replace(RELAY_FAILURE, kind="pause")]}),
    (None, SEALED_WITH_GAP, {"faults": [replace(RELAY_FAILURE, kind="partition", end=1000)]}),
    ("excessive_loss", SEALED_WITH_GAP, {"faults": [replace(RELAY_FAILURE, start=LOSS_TIME + 0.5)]}),
    ("wrong_metadata", build_revision(final_status=503), {}),
    ("wrong_metadata", build_revision(end=format_time(CALL.end + 1)), {}),
    ("false_finding", build_revision(findings=[*FINDINGS, {"kind": "foreign_stream"}]), {}),
    ("missed_finding", build_revision(findings=[]), {}),
    (None, build_view("alias", SEALED[1].body), {}),
    (None, build_view("pcap", build_pcap(PACKETS)), {}),
    (None, build_view("deduplicated", build_pcapng(FIRST_OBSERVATIONS)), {}),
    (None, build_view("signaling_only", build_pcapng(SIGNALING_PACKETS)), {}),
    ("wrong_view", build_view("alias", build_pcapng(PACKETS)), {}),
    ("wrong_view", build_view("pcap", build_pcap(INCOMPLETE_PACKETS)), {}),
    ("wrong_view", build_view("deduplicated", build_pcapng(PACKETS)), {}),
    ("wrong_view", build_view("signaling_only", build_pcapng(SIGNALING_PACKETS[1:])), {}),
    ("wrong_view", build_view("pcap", build_pcap([(PACKETS[0][0], 0), *PACKETS[1:]])), {}),
    (None, build_view("messages", build_messages(SIGNALING_PACKETS)), {}),
    ("wrong_view", build_view("messages", build_messages(SIGNALING_PACKETS[1:])), {}),
    (None, build_view("audio", build_wav("relay1/access", "relay1/core")), {}),
    ("wrong_view", build_view("audio", build_wav("relay1/core", "relay1/access")), {}),
    ("modification_refused", [*SEALED, Answer("keep", 404)], {}),
    ("unexplained_gap", SEALED_WITH_GAP, {"faults": [replace(RELAY_FAILURE, kind="old_disk")]}),
    (None, [SHED], {"faults": [replace(RELAY_FAILURE, kind="disk_full")]}),
    ("shed_without_overload", [SHED], {"faults": [Fault("index2", "disk_full", 0, 30)]}),
]


@pytest.mark.parametrize("expected_violation, answers, arguments", CASES)
def test_record_gives_exactly_the_expected_violation(tmp_path, expected_violation, answers, arguments):
    assert find_violations(tmp_path, answers, **arguments) == {expected_violation} - {None}


def test_every_violation_kind_has_a_mutation():
    source = "".join(path.read_text() for path in Path(audit.__file__).parent.glob("*_checks.py"))
    kinds = set(re.findall(r'(?:add_violation|_reject_answer)\(\s*"(\w+)"', source))
    assert kinds == {kind for kind, _, _ in CASES} - {None}


def test_address_move_gives_the_standby_exactly_the_packets_of_its_time_range():
    move = Fault("relay1", "address_move", LOSS_TIME, LOSS_TIME + 0.5, standby="relay2")
    plan = replace(PLAN, faults=[move])
    [call] = draw_calls(plan)
    expected = set()
    for (point, is_outbound, frame), emission in TRUTH.items():
        is_moved = move.start <= emission.time < move.end
        expected.add((point.replace("relay1", "relay2") if is_moved else point, is_outbound, frame))
    assert compute_truth(plan, call).keys() == expected != TRUTH.keys()
    assert "relay2" in call.get_nodes()


def test_a_tenth_of_the_calls_have_their_gateways_in_another_site():
    roles = [[f"{role}1", f"{role}2"] for role in ("proxy", "relay", "gw")]
    sites = {node: node[-1] for nodes in roles for node in nodes}
    calls = draw_calls(Plan(1, 0, 105, 20, *roles, [], sites))
    assert all(sites[call.proxy] == sites[call.relay] for call in calls)
    crossing_count = sum(sites[call.proxy] != sites[call.gateways[0]] for call in calls)
    assert crossing_count / len(calls) == pytest.approx(0.1, abs=0.02)
