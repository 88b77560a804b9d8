"""Runs `callcap split` on legs that no header links, and whose media a host copies or merely resembles."""

import random
import struct
from dataclasses import dataclass
from pathlib import Path

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from link_assertions import assert_related_parts, list_manifests
from synthetic_call import PACKET_SECONDS
from test_split_cases import assert_dumps_match_labels

OTHER_NUMBERS = {"from_number": "13035550199", "to_number": "2001"}


@dataclass
class Source:
    """Equal sources give equal RTP."""

    ssrc: int
    timestamp: int
    payload_seed: int | None  # None gives silence.
    rate: int = 8  # In ticks per millisecond. Any other rate has payload type 96.

    def encode_packet(self, index: int) -> bytes:
        payload = bytes(40) if self.payload_seed is None else random.Random(
            self.payload_seed * 10**6 + index).randbytes(40)
        number = (self.ssrc + index) % 2**16
        timestamp = (self.timestamp + 20 * self.rate * index) % 2**32
        payload_type = 0 if self.rate == 8 else 96
        return struct.pack("!BBHII", 0x80, payload_type, number, timestamp, self.ssrc) + payload


def draw_source(capture: LabelledCapture, **fields: int | None) -> Source:
    values = {name: capture.random.randrange(2**28, 2**32) for name in ("ssrc", "timestamp", "payload_seed")}
    return Source(**values | fields)


def copy_source(capture: LabelledCapture, source: Source, method: str) -> Source:
    kept_fields = {
        "unchanged": vars(source),
        "rounded": {"timestamp": source.timestamp & ~7, "payload_seed": source.payload_seed},
        "transcoded": {"timestamp": source.timestamp & ~7},
        "payload": {"payload_seed": source.payload_seed},
    }
    return draw_source(capture, **kept_fields[method])


class Leg:
    def __init__(self, capture: LabelledCapture, call: str, is_incoming: bool, start: float, end: float,
                 **fields: str) -> None:
        port = 4000 + 2 * sum(map(len, capture.call_ids.values()))
        self.local, self.remote = (SERVER, port + 2000), (CALLER if is_incoming else CALLEE, port)
        offer, answer = (self.remote, self.local) if is_incoming else (self.local, self.remote)
        self.dialog = Dialog(capture, call, offer[0], answer[0], **fields)
        self.dialog.send_invite(start, offer)
        self.dialog.send_answer(start + 1, answer)
        self.dialog.send_bye(end)

    def send_audio(self, source: Source, start: float, end: float, is_sent: bool) -> None:
        ends = (self.local, self.remote) if is_sent else (self.remote, self.local)
        for index in range(round((end - start) / PACKET_SECONDS)):
            self.dialog.capture.send_udp(self.dialog.call, start + index * PACKET_SECONDS, *ends,
                                         source.encode_packet(index))


def send_bridge(first: Leg, second: Leg, start: float, end: float, method: str, delay: float = 0.001,
                sources: list[Source] | None = None) -> None:
    capture = first.dialog.capture
    for source, legs in zip(sources or [draw_source(capture) for _ in range(2)],
                            [(first, second), (second, first)]):
        legs[0].send_audio(source, start, end, is_sent=False)
        legs[1].send_audio(copy_source(capture, source, method), start + delay, end + delay, is_sent=True)


def list_call_ids(manifests: list[dict]) -> list[list[str]]:
    return [manifest["call_ids"] for manifest in manifests]


@pytest.mark.parametrize("method", ["unchanged", "rounded", "transcoded"])
@pytest.mark.parametrize("delay", [0.001, 0.019, 0.065])
@pytest.mark.parametrize("numbers", [{}, OTHER_NUMBERS])
def test_copied_media_links_concurrent_calls(method: str, delay: float, numbers: dict,
                                             tmp_path: Path) -> None:
    capture = LabelledCapture()
    for index, call in enumerate("abc"):
        start = index / 100
        legs = Leg(capture, call, True, start, 4), Leg(capture, call, False, start + 0.1, 4, **numbers)
        send_bridge(*legs, 1.2 + index * 0.007, 3.9, method, delay)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("rates", [(48, 8), (8, 48), (48, 48)])
def test_timestamps_link_legs_at_other_clock_rates(rates: tuple[int, int], tmp_path: Path) -> None:
    capture = LabelledCapture()
    legs = Leg(capture, "a", True, 0, 6), Leg(capture, "a", False, 0.1, 6, **OTHER_NUMBERS)
    for index, leg in enumerate(legs):
        source, rate = draw_source(capture, rate=rates[index]), rates[1 - index]
        leg.send_audio(source, 1.2, 5.9, is_sent=False)
        copy = draw_source(capture, timestamp=source.timestamp // source.rate * rate, rate=rate)
        legs[1 - index].send_audio(copy, 1.201, 5.9, is_sent=True)
    assert list_call_ids(list_manifests(capture, tmp_path)) == [[leg.dialog.call_id for leg in legs]]


def test_absurd_clock_rate_does_not_prevent_a_link(tmp_path: Path) -> None:
    capture, lines = LabelledCapture(), "a=rtpmap:96 L16/999999999\r\n"
    legs = [Leg(capture, "a", is_incoming, 0.1 * (not is_incoming), 6, offer_lines=lines)
            for is_incoming in (True, False)]
    legs[1].send_audio(draw_source(capture, rate=48), 1.2, 5.9, is_sent=True)
    legs[1].send_audio(draw_source(capture, rate=48), 1.2, 5.9, is_sent=False)
    send_bridge(*legs, 5, 5.9, "unchanged")
    assert len(list_manifests(capture, tmp_path)) == 1


@pytest.mark.parametrize(("method", "fields"), [("payload", {}), ("rounded", {"timestamp": 0})])
@pytest.mark.parametrize(("numbers", "dump_count"), [({}, 1), (OTHER_NUMBERS, 2)])
def test_equal_payloads_need_both_numbers(method: str, fields: dict, numbers: dict, dump_count: int,
                                          tmp_path: Path) -> None:
    capture = LabelledCapture()
    legs = Leg(capture, "a", True, 0, 4), Leg(capture, "a", False, 0.1, 4, **numbers)
    send_bridge(*legs, 1.2, 3.9, method, sources=[draw_source(capture, **fields) for _ in range(2)])
    assert_related_parts(capture, tmp_path, dump_count)


@pytest.mark.parametrize("numbers", [{}, OTHER_NUMBERS])
@pytest.mark.parametrize("fields", [
    {"timestamp": 0}, {"timestamp": 2**30}, {"payload_seed": None, "timestamp": 160}, {"payload_seed": 1},
    {"ssrc": 0xdee0ee8f, "timestamp": 240, "payload_seed": 1}],
    ids=["zero", "clock", "silence", "music", "sipp"])
def test_equal_sources_of_unrelated_calls_link_nothing(fields: dict, numbers: dict, tmp_path: Path) -> None:
    capture = LabelledCapture()
    legs = Leg(capture, "a", True, 0, 4), Leg(capture, "b", False, 0.1, 4, **numbers)
    for index, leg in enumerate(legs):
        for is_sent in False, True:
            leg.send_audio(draw_source(capture, **fields), 1.2 + is_sent / 500 + index / 2000, 3.9, is_sent)
    manifests = list_manifests(capture, tmp_path)
    assert list_call_ids(manifests) == [[leg.dialog.call_id] for leg in legs]
    assert [bool(manifest["related_calls"]) for manifest in manifests] == [not numbers] * 2


def test_two_recordings_of_a_load_test_link_nothing(tmp_path: Path) -> None:
    capture = LabelledCapture()
    sources = [draw_source(capture) for _ in range(2)]
    for index, call in enumerate("ab"):
        legs = Leg(capture, call, True, index / 2, 4), Leg(capture, call, False, index / 2 + 0.1, 4)
        send_bridge(*legs, 1.7 + index * 0.005, 3.9, "unchanged", sources=sources)
    assert [len(ids) for ids in list_call_ids(list_manifests(capture, tmp_path))] == [1] * 4


def test_copy_in_one_direction_links_nothing(tmp_path: Path) -> None:
    capture = LabelledCapture()
    monitored, listener = Leg(capture, "a", True, 0, 4), Leg(capture, "b", False, 0.1, 4, **OTHER_NUMBERS)
    source = draw_source(capture)
    monitored.send_audio(source, 1.2, 3.9, is_sent=False)
    listener.send_audio(copy_source(capture, source, "transcoded"), 1.201, 3.9, is_sent=True)
    monitored.send_audio(draw_source(capture), 1.2, 3.9, is_sent=True)
    listener.send_audio(draw_source(capture), 1.2, 3.9, is_sent=False)
    capture.assert_dumps(tmp_path)


def test_second_partner_joins_after_a_transfer(tmp_path: Path) -> None:
    capture = LabelledCapture()
    first = Leg(capture, "a", True, 0, 8)
    for start, to_number in (0.1, "2001"), (4.1, "2002"):
        send_bridge(first, Leg(capture, "a", False, start, start + 3.8, to_number=to_number), start + 1.1,
                    start + 3.7, "transcoded")
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("is_first_incoming", [False, True])
@pytest.mark.parametrize("ends", [(6, 6.1), (6.1, 6), (9, 6), (31, 6)])
def test_established_leg_joins_its_only_partner(is_first_incoming: bool, ends: tuple, tmp_path: Path) -> None:
    capture = LabelledCapture()
    capture.optional_findings = ["no_audio"]  # The first leg has no audio after its partner.
    first = Leg(capture, "a", is_first_incoming, 0, ends[0], **OTHER_NUMBERS)
    send_bridge(first, Leg(capture, "a", False, 1.2, ends[1]), 2.3, 5.9, "rounded")
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("method", ["unchanged", "rounded", "transcoded"])
@pytest.mark.parametrize("interval", [4, 60])
@pytest.mark.parametrize(("is_operator_incoming", "operator_start", "incoming_customers"), [
    (True, 0, ""), (False, 0, ""), (False, 0, "a"), (False, 0, "b"), (False, 1.3, ""),
    (False, 1.3, "a"), (True, 1, "")])
def test_operators_leg_is_in_no_dump_of_its_customers(
        method: str, interval: int, is_operator_incoming: bool, operator_start: float,
        incoming_customers: str, tmp_path: Path) -> None:
    capture = LabelledCapture()
    # The operator's leg has no audio between the calls.
    capture.optional_findings = ["no_audio"]
    operator = Leg(capture, "operator", is_operator_incoming, operator_start, 2 * interval + 5.1,
                   **OTHER_NUMBERS)
    for index, call in enumerate("abc"):
        start = 1.2 + index * interval
        customer = Leg(capture, call, call in incoming_customers, start, start + 3.8,
                       to_number=f"1312555030{index}")
        send_bridge(operator, customer, start + 1.2, start + 3.7, method)
    capture.write_case(tmp_path, allow_gaps=True)
    assert_dumps_match_labels(tmp_path, tmp_path / "calls",
                              max_missing_packets=dict.fromkeys(capture.call_ids, 0))
    for manifest in list_manifests(capture, tmp_path / "manifests"):
        is_incoming_customer = any(capture.call_ids[call] == set(manifest["call_ids"])
                                   for call in incoming_customers)
        assert is_incoming_customer or (manifest["gaps"] and manifest["related_calls"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_operator_with_the_caller_number_of_its_customers_is_in_no_dump_of_theirs(tmp_path: Path) -> None:
    capture = LabelledCapture()
    operator = Leg(capture, "operator", True, 0, 10, to_number="2001")
    for index, call in enumerate("ab"):
        start = 1.2 + 4 * index
        send_bridge(operator, Leg(capture, call, False, start, start + 3.8, to_number=f"1312555030{index}"),
                    start + 1.2, start + 3.7, "rounded")
    assert [len(ids) for ids in list_call_ids(list_manifests(capture, tmp_path))] == [1, 1, 1]


def test_partners_of_an_outgoing_leg_are_related_calls_with_gaps(tmp_path: Path) -> None:
    capture = LabelledCapture()
    first = Leg(capture, "a", False, 0, 8)
    for start, to_number in (0.1, "2001"), (4.1, "2002"):
        send_bridge(first, Leg(capture, "a", False, start, start + 3.8, to_number=to_number), start + 1.1,
                    start + 3.7, "transcoded")
    manifests = list_manifests(capture, tmp_path)
    assert [len(ids) for ids in list_call_ids(manifests)] == [1, 1, 1]
    assert all(manifest["gaps"] and manifest["related_calls"] for manifest in manifests)


def test_announcement_of_an_earlier_customer_is_not_in_the_dump_of_the_next(tmp_path: Path) -> None:
    capture = LabelledCapture()
    operator = Leg(capture, "operator", True, 0, 10, **OTHER_NUMBERS)
    source = draw_source(capture)
    Leg(capture, "a", False, 1.2, 5).send_audio(source, 2.4, 4.9, is_sent=False)
    operator.send_audio(copy_source(capture, source, "rounded"), 2.401, 4.901, is_sent=True)
    send_bridge(operator, Leg(capture, "b", False, 6, 9.9, to_number="13125550301"), 7.2, 9.8, "rounded")
    assert [len(ids) for ids in list_call_ids(list_manifests(capture, tmp_path))] == [1, 1, 1]


def test_linked_legs_are_not_related_to_other_calls_with_their_numbers(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for index, call in enumerate("ab"):
        legs = Leg(capture, call, True, index / 100, 4), Leg(capture, call, False, 0.1 + index / 100, 4)
        send_bridge(*legs, 1.2, 3.9, "transcoded")
    assert [manifest["related_calls"] for manifest in list_manifests(capture, tmp_path)] == [[], []]


def test_unanswered_leg_of_a_known_b2bua_is_related_by_one_number(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_bridge(Leg(capture, "a", True, 0, 4), Leg(capture, "a", False, 0.1, 4), 1.2, 3.9, "transcoded")
    for hosts, start, fields in ((CALLER, SERVER), 10, {}), ((SERVER, CALLEE), 13, {"to_number": "2001"}):
        dialog = Dialog(capture, "b", *hosts, **fields)
        dialog.send_invite(start, (hosts[0], 5000))
        dialog.send_message(15, "INVITE", 486)
    assert_related_parts(capture, tmp_path, dump_count=3)


def send_random_calls(capture: LabelledCapture, generator: random.Random) -> None:
    """Sends bridged and unrelated legs with few numbers, constants and recordings, so that many coincide."""
    constants = ["", "Cisco-Guid: 1234567890-123456789\r\n", "P-Charging-Vector: icid-value=a81f03c2d9e4\r\n"]
    source_fields = generator.choice([{}, {"timestamp": 0}, {"timestamp": 2**30}, {"payload_seed": 1},
                                      {"ssrc": 0xdee0ee8f, "timestamp": 240, "payload_seed": 1}])
    for index, call in enumerate("abcde"):
        start = generator.choice([0, 0.01, 0.3]) + index / 1000
        # No two calls have both numbers, with which a constant would link them.
        fields = {"from_number": f"1202555010{index % 2}", "to_number": f"44207946000{index // 2}",
                  "invite_headers": generator.choice(constants)}
        kind = generator.choice(["incoming", "outgoing", "bridged", "bridged"])
        leg = Leg(capture, call, kind != "outgoing", start, 2.5, **fields)
        sources = [draw_source(capture, **source_fields) for _ in range(2)]
        if kind == "bridged":
            fields |= generator.choice([{}, {"to_number": f"200{index}"},
                                        {"invite_headers": f"X-CID: {leg.dialog.call_id}\r\n"}])
            send_bridge(leg, Leg(capture, call, False, start + 0.02, 2.5, **fields), start + 1.1, 2.4,
                        generator.choice(["unchanged", "rounded", "transcoded", "payload"]), sources=sources)
        else:
            for is_sent, source in enumerate(sources):
                leg.send_audio(source, start + 1.1 + is_sent / 1000, 2.4, bool(is_sent))


@pytest.mark.parametrize("seed", range(40))
def test_removed_packets_never_link_unrelated_calls(seed: int, tmp_path: Path) -> None:
    capture, generator = LabelledCapture(), random.Random(seed)
    capture.random.seed(seed)
    send_random_calls(capture, generator)
    frames = capture.frames[SERVER]
    # The addresses and ports of a frame identify one direction of a flow.
    removed_flows = {frame[1][12:24] for frame in generator.sample(frames, generator.choice([0, 2, 5]))
                     if b"SIP/2.0" not in frame[1]}
    removed_share = generator.choice([0, 0.1, 0.3, 0.6])
    frames[:] = [frame for frame in frames
                 if frame[1][12:24] not in removed_flows and generator.random() >= removed_share]
    for ids in list_call_ids(list_manifests(capture, tmp_path)):
        assert any(call_ids.issuperset(ids) for call_ids in capture.call_ids.values())


@pytest.mark.parametrize("is_media_copied", [False, True])
def test_queue_of_eighty_calls_between_two_numbers_is_linked_or_has_gaps(is_media_copied: bool,
                                                                         tmp_path: Path) -> None:
    capture = LabelledCapture()
    callers = [Leg(capture, f"call{index}", True, index / 10, 16 + 3 * index) for index in range(80)]
    for index, caller in enumerate(callers):
        agent = Leg(capture, f"call{index}", False, 13.1 + 3 * index, 16.01 + 3 * index)
        if is_media_copied:
            send_bridge(caller, agent, 14.2 + 3 * index, 15.9 + 3 * index, "rounded")
    manifests = list_manifests(capture, tmp_path)
    assert [(len(manifest["call_ids"]), bool(manifest["gaps"])) for manifest in manifests] == (
        [(2, False)] * 80 if is_media_copied else [(1, True)] * 160)


def test_unlinked_legs_of_forty_calls_between_two_numbers_have_gaps(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for index in range(40):
        for is_incoming, delay in (True, 0), (False, 0.01):
            Leg(capture, f"call{index}", is_incoming, 2 * index + delay, 100)
    assert all(len(manifest["call_ids"]) == 2 or manifest["gaps"]
               for manifest in list_manifests(capture, tmp_path))
