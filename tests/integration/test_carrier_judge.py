"""Shows that each check of the carrier test fails on a wrong dump, with two calls that it recorded."""

import copy
import datetime
import json
import shutil
import struct
from collections import Counter
from types import SimpleNamespace

import pytest
from synthetic_call import START_SECONDS, SyntheticCall, encode_udp

from tests.carrier.capture_files import read_dumps
from tests.carrier.findings import find_wrong_findings
from tests.carrier.frames import get_protocol_name
from tests.carrier.judge import CallJudge, check_handovers
from tests.carrier.labels import FileLabeler, SentPackets
from tests.carrier.media import CONSTANT_SSRC
from tests.carrier.recording import Recording
from tests.carrier.report import Report
from tools.harness.processes import CALLCAP, REPOSITORY_ROOT, run_command


class EditableCall:
    def __init__(self, recording, record, dump):
        self.judge, self.record = CallJudge(recording, record["index"], 0.001), record
        self.manifest, self.packets = dump.manifest, list(dump.read_packets())
        self.rtp_packet = next(
            (packet for packet in self.packets if get_protocol_name(packet.frame) == "rtp"), None
        )

    def read_packets(self):
        return self.packets

    def get_categories(self, *other_dumps):
        self.judge.judge_dumps([self, *other_dumps])
        return {kind.partition("/")[0] for kind in self.judge.verdict.violations}


def format_time(unix_seconds):
    return datetime.datetime.fromtimestamp(unix_seconds, datetime.UTC).isoformat()


@pytest.fixture
def calls(tmp_path):
    recording = Recording(shutil.copytree(REPOSITORY_ROOT / "tests/data/carrier-judge", tmp_path / "run"))
    run_command(CALLCAP, "split", recording.directory / "input", "--output-directory", tmp_path / "dumps")
    dumps = {dump.manifest["call_ids"][0]: dump for dump in read_dumps(tmp_path / "dumps")}
    healthy, faulty = (
        EditableCall(recording, record, dumps[record["call_ids"][0]])
        for record in sorted(recording.records.values(), key=lambda record: bool(record["plan"]["fault"]))
    )
    return SimpleNamespace(healthy=healthy, faulty=faulty)


def test_exact_dumps_have_no_violation(calls):
    assert calls.healthy.get_categories() == calls.faulty.get_categories() == set()


def test_packet_in_another_session_needs_a_gap(calls, monkeypatch):
    monkeypatch.setattr(Recording, "is_optional", lambda *_: True)
    calls.healthy.packets.remove(calls.healthy.rtp_packet)
    assert calls.healthy.get_categories() == {"silent_loss"}


@pytest.mark.parametrize("is_in_other_dump", [False, True])
def test_packet_of_a_handover_needs_a_dump_or_a_gap(calls, monkeypatch, is_in_other_dump):
    packet = calls.healthy.rtp_packet
    monkeypatch.setattr(Recording, "is_handed_over", lambda *_: True)
    monkeypatch.setattr(Recording, "read_tolerated_frames", lambda *_: [(packet[0], 0, packet.frame)])
    calls.healthy.packets.remove(packet)
    calls.faulty.packets += [packet] * is_in_other_dump
    assert calls.healthy.get_categories() == calls.faulty.get_categories() == set()

    verdict, _ = check_handovers([calls.healthy.judge.verdict, calls.faulty.judge.verdict])

    assert list(verdict.violations) == ([] if is_in_other_dump else ["silent_loss/handover"])


@pytest.mark.parametrize("gap_overrides, delay_seconds, is_handover, expected", [
    pytest.param({}, 0, True, [], id="ambiguous_gap"),
    pytest.param(None, 0, True, ["silent_loss"], id="no_gap"),
    pytest.param({"node": "gw1"}, 0, True, ["silent_loss"], id="other_node"),
    pytest.param({}, 0.01, True, ["silent_loss"], id="other_time"),
    pytest.param({"reason": "node_down"}, 0, True, ["silent_loss"], id="other_reason"),
    pytest.param({}, 0, False, ["silent_loss"], id="no_handover"),
])
def test_gap_of_the_other_call_covers_only_a_packet_of_their_handover(
    calls, monkeypatch, gap_overrides, delay_seconds, is_handover, expected
):
    packet, judge = calls.healthy.rtp_packet, calls.healthy.judge
    frames = [entry for entry in judge.recording.read_frames(judge.call) if entry[2] == packet.frame]
    monkeypatch.setattr(Recording, "is_handed_over", lambda *_: is_handover)
    monkeypatch.setattr(Recording, "read_tolerated_frames", lambda *_: frames * is_handover)
    calls.healthy.packets.remove(packet)
    start = packet.time / 1e6 + delay_seconds
    gap = {"node": "relay1", "start": format_time(start), "end": format_time(start + 1),
           "reason": "ambiguous"}
    calls.faulty.manifest["gaps"] = [] if gap_overrides is None else [gap | gap_overrides]
    calls.healthy.get_categories()
    calls.faulty.get_categories()

    verdict, _ = check_handovers([judge.verdict, calls.faulty.judge.verdict])

    assert [kind.partition("/")[0] for kind in verdict.violations] == expected
    assert verdict.counts["handover_in_other_gap"] == (not expected)


def test_superseded_dump_excuses_no_packet_of_a_handover(calls, monkeypatch):
    packet = calls.healthy.rtp_packet
    monkeypatch.setattr(Recording, "read_tolerated_frames", lambda *_: [(packet[0], 0, packet.frame)])
    calls.faulty.packets.append(packet)
    calls.faulty.get_categories()
    calls.faulty.packets.remove(packet)
    calls.faulty.get_categories()
    assert calls.faulty.judge.verdict.taken_over == set()


def test_packet_of_other_call_is_foreign(calls):
    calls.faulty.packets.append(calls.healthy.rtp_packet)
    assert calls.faulty.get_categories() == {"foreign_packet"}


def test_transcoded_stream_is_labelled_while_another_call_with_its_ssrc_is_forwarded() -> None:
    def make_rtp_frame(source: str, destination: str, ssrc: int, payload: bytes) -> bytes:
        header = struct.pack("!BBHII", 0x80, 0, 0, 0, ssrc)
        return bytes(14) + encode_udp((source, 20000), (destination, 20000), header + payload)

    phone, relay, gateway = "198.18.0.1", "198.18.0.2", "198.18.0.3"
    labeler = FileLabeler(SentPackets({}))
    labeler.recent_frames.append((make_rtp_frame(relay, gateway, CONSTANT_SSRC, b"forwarded"), 1))
    labeler.recent_frames.append((make_rtp_frame(phone, relay, CONSTANT_SSRC, b"input"), 2))
    output_frame = make_rtp_frame(relay, gateway, 7, b"output")
    assert labeler.find_call(labeler.play_command_time, output_frame) == 2


def test_changed_byte_is_foreign_packet_and_silent_loss(calls):
    call, packet = calls.healthy, calls.healthy.rtp_packet
    call.packets[call.packets.index(packet)] = packet._replace(frame=b"\xff" + packet.frame[1:])
    assert call.get_categories() == {"foreign_packet", "silent_loss"}


def test_repeated_packet_is_duplicate(calls):
    calls.healthy.packets.append(calls.healthy.rtp_packet)
    assert calls.healthy.get_categories() == {"duplicate"}


@pytest.mark.parametrize(
    "node, delay_seconds, expected",
    [("relay1", 0, "in_gap"), ("relay1", 0.01, "silent_loss"), ("gw1", 0, "silent_loss")],
)
def test_gap_must_cover_node_and_time_of_missing_packet(calls, node, delay_seconds, expected):
    call = calls.healthy
    call.packets.remove(call.rtp_packet)
    start = call.rtp_packet.time / 1e6 + delay_seconds
    call.manifest["gaps"] = [
        {"node": node, "start": format_time(start), "end": format_time(start + 1), "reason": "ambiguous"}
    ]
    assert call.get_categories() == {expected}


def test_second_dump_and_further_leg_are_violations(calls):
    assert calls.healthy.get_categories(copy.copy(calls.healthy)) == {"dump_count"}
    calls.faulty.manifest["call_ids"] += calls.healthy.manifest["call_ids"]
    assert calls.faulty.get_categories() == {"wrong_legs"}


def test_finding_in_wrong_call_is_false_and_missed(calls):
    calls.healthy.manifest["findings"], calls.faulty.manifest["findings"] = (
        calls.faulty.manifest["findings"],
        [],
    )
    assert calls.healthy.get_categories() == {"false_finding"}
    assert calls.faulty.get_categories() == {"missed_fault"}


@pytest.mark.parametrize(
    "ssrc, seconds, kinds, is_missed",
    [
        (1, 2, ["one_way_audio", "wrong_latch"], False),
        (1, 2, ["wrong_latch"], True),
        (1, 0.5, ["one_way_audio", "wrong_latch"], True),
        (2, 2, ["one_way_audio", "wrong_latch"], True),
    ],
)
def test_wrong_latch_replaces_the_cause_only_if_it_took_the_audio(ssrc, seconds, kinds, is_missed):
    call = SyntheticCall(2)
    call.caller.ssrc = ssrc
    call.caller.send_rtp(0, seconds)
    record = {
        "plan": {"fault": "not_forwarded", "fault_side": 0},
        "audio": [{"due": 100, "received": 0}, {"due": 100, "received": 100}],
        "max_lateness_seconds": 0,
        "ssrcs": [1, 2],
        "callee_ssrcs": [2],
    }
    recording = SimpleNamespace(records=[record], read_frames=lambda _: call.list_frames())
    findings = [
        {"kind": kind, "direction": "caller_to_callee", "destination": "198.18.0.2:20000"} for kind in kinds
    ]
    assert bool(list(find_wrong_findings(recording, 0, findings))) == is_missed


def stall_packets(*stalls):
    """Returns a map of send times to arrival times. Each of `stalls` is a start and an end."""
    return lambda time: next((end for start, end in stalls if start <= time < end), time)


@pytest.mark.parametrize(
    "get_arrival_time, overrides, is_confirmed",
    [
        pytest.param(stall_packets((6, 7)), {}, True, id="long_stall"),
        pytest.param(stall_packets((9.9, 11)), {}, True, id="stall_that_outlasts_the_range"),
        pytest.param(stall_packets((6, 6.4), (8, 8.4)), {}, True, id="two_short_stalls"),
        pytest.param(stall_packets((6, 6.4)), {}, False, id="one_short_stall"),
        pytest.param(stall_packets((2, 3)), {}, False, id="stall_before_the_range"),
        pytest.param(stall_packets((11, 12)), {}, False, id="stall_after_the_range"),
        pytest.param(stall_packets((6, 7)), {"source": "198.18.0.98:40002"}, False, id="other_source"),
        pytest.param(stall_packets((6, 7)), {"node": "gw2"}, False, id="other_node"),
        pytest.param(lambda time: None if 6 <= time < 7 else time, {}, False, id="loss"),
        pytest.param(lambda time: time + (time >= 6), {}, False, id="sender_that_does_not_catch_up"),
        pytest.param(lambda time: time + 0.15 * (6 <= time < 8), {}, False, id="delay_without_a_stall"),
    ],
)
def test_late_packets_need_late_audio_on_their_hop_and_in_their_range(
    get_arrival_time, overrides, is_confirmed
):
    call = SyntheticCall(15)
    call.caller.send_rtp(0, 15)
    call.packets = [(get_arrival_time(time), packet) for time, packet in call.packets]
    call.packets = [(time, packet) for time, packet in call.packets if time is not None]
    packets = call.list_frames()
    recording = SimpleNamespace(
        records=[{"plan": {"fault": None}, "audio": [], "max_lateness_seconds": 0, "one_sided_seconds": 0}],
        read_frames=lambda _: [("gw1/eth0", index, packet.frame) for index, packet in enumerate(packets)],
        files={"gw1/eth0": SimpleNamespace(get_time=lambda index: packets[index].time / 1e6)},
    )
    finding = {
        "kind": "late_packets",
        "message": "",
        "node": "gw1",
        "source": "198.18.0.98:40000",
        "destination": "198.18.0.2:20000",
        "start": format_time(START_SECONDS + 5),
        "end": format_time(START_SECONDS + 10),
    }
    violations = dict(find_wrong_findings(recording, 0, [finding | overrides]))
    assert list(violations) == ([] if is_confirmed else ["false_finding/late_packets"])


@pytest.mark.parametrize(
    "seal_seconds, unsealed_seconds, expected",
    [(45, 44, set()), (61, 44, {"late_seal"}), (45, 60.1, {"late_seal"}), (-1, 0, {"early_seal"})],
)
def test_seal_time_and_last_unsealed_answer_are_checked(
    calls, tmp_path, seal_seconds, unsealed_seconds, expected
):
    call, unsealed_file = calls.healthy, tmp_path / "unsealed"
    call.manifest["sealed_at"] = format_time(call.record["end_time"] + seal_seconds)
    unsealed_file.write_text(json.dumps({"delay_seconds": unsealed_seconds}))
    call.judge.check_seal([call], unsealed_file)
    assert call.get_categories() == expected


@pytest.mark.parametrize(
    "counts, calls_by_category, failure_count",
    [
        ({"in_gap": 100, "unlabelled": 10}, {"in_gap": 5, "missed_fault": 1}, 0),
        ({"in_gap": 101}, {}, 1),
        ({"in_gap": 100, "handover_in_other_gap": 1}, {}, 1),
        ({"unlabelled": 11}, {}, 1),
        ({}, {"missed_fault": 2}, 1),
        ({}, {"foreign_packet": 1, "silent_loss": 1, "false_finding": 1}, 3),
    ],
)
def test_report_applies_limits(counts, calls_by_category, failure_count):
    report = Report(Counter(counts, observations=100_000, audio_faults=100), Counter(calls_by_category))
    assert len(report.list_failures()) == failure_count


def test_sender_of_a_running_call_does_not_enter_the_next_call_on_its_relay_port(tmp_path):
    source = REPOSITORY_ROOT / "tests/data/recordings/relay-port-reused-during-call"
    recording = Recording(shutil.copytree(source, tmp_path / "run"))
    run_command(CALLCAP, "split", recording.directory / "input", "--output-directory", tmp_path / "dumps")
    dumps = {dump.manifest["call_ids"][0]: dump for dump in read_dumps(tmp_path / "dumps")}
    for record in map(json.loads, (source / "calls.jsonl").read_text().splitlines()):
        assert EditableCall(recording, record, dumps[record["call_ids"][0]]).get_categories() <= {"in_gap"}
