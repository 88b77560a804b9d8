"""Seeded property test: an input that lacks packets gives no packet another owner, and no silent loss."""

import json
import os
import random
from collections import defaultdict

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from test_split_cases import EXPECTED_FAILURE, LabelledInput, parse_frame_ranges, split_manifests

SEED_COUNT = int(os.environ.get("CALLCAP_SEED_COUNT", 20))
CALL_COUNT = 6


def make_calls(generator):
    """Consecutive calls on two ports of a server. The parties reuse sockets, and some are behind a NAT."""
    capture, free_times = LabelledCapture(), [0, 0.4]
    for number in range(CALL_COUNT):
        name, port_index = f"call{number}", generator.randrange(2)
        start = free_times[port_index] + generator.choice([0.3, 1.5, 12])
        answer = start + generator.choice([0.1, 2])
        end = free_times[port_index] = answer + generator.choice([1, 4, 13])
        host = generator.choice([CALLER, CALLEE])
        local = SERVER, 30000 + 2 * port_index
        remote = host, 4000 + 4 * port_index + 2 * generator.randrange(2)
        announced = generator.choice([remote, remote, (f"192.168.1.{2 + number}", 5000)])
        step = generator.choice([1, -1])
        dialog = Dialog(capture, name, *(host, SERVER)[::step], to_number=f"4420794600{number:02}")
        offer, answer_media = (announced, local)[::step]
        dialog.send_invite(start, offer)
        dialog.send_answer(answer, answer_media)
        capture.send_audio(name, answer + 0.05, end, remote, local)
        dialog.send_bye(end, is_from_callee=generator.random() < 0.5)
    return capture


def is_sip(frame):
    return b"SIP/2.0" in frame


def remove_messages(frames, generator):
    return [item for item in frames if not is_sip(item[1]) or generator.random() > 0.2]


def remove_messages_without_sdp(frames, generator):
    return [item for item in frames if not is_sip(item[1]) or b"v=0" in item[1] or generator.random() > 0.5]


def remove_offers(frames, generator):
    return [item for item in frames if b"INVITE sip:" not in item[1] or generator.random() > 0.3]


def remove_media(frames, generator):
    """Removes single packets, and one direction of two calls."""
    directions = {(f"call{generator.randrange(CALL_COUNT)}", generator.random() < 0.5) for _ in range(2)}
    server_address = bytes(map(int, SERVER.split(".")))

    def is_kept(frame, call):
        return generator.random() > 0.3 and (call, frame[12:16] == server_address) not in directions

    return [item for item in frames if is_sip(item[1]) or is_kept(*item[1:])]


def remove_interval(frames, generator):
    start = generator.uniform(0, max(time for time, _, _ in frames))
    end = start + generator.choice([0.5, 3, 15])
    return [item for item in frames if not start <= item[0] < end]


def find_violations(directory):
    labelled_input = LabelledInput(directory)
    dumps_by_call_id = defaultdict(list)
    for manifest in split_manifests(labelled_input.path, directory / "calls"):
        for call_id in manifest["call_ids"]:
            dumps_by_call_id[call_id].append(labelled_input.label_dump(manifest, directory / "calls"))
    assert dumps_by_call_id
    for call in json.loads((directory / "expected.json").read_text())["calls"]:
        [call_id], expected = call["call_ids"], set(parse_frame_ranges(call["packets"]))
        dumps = dumps_by_call_id[call_id]
        found = {frame_id for dump in dumps for frame_id in dump.frame_ids}
        gaps = [gap for dump in dumps for gap in dump.manifest["gaps"]]
        if found - expected:
            yield f"{call['name']} has {len(found - expected)} foreign packets"
        # A call without any message has no manifest that could hold a gap.
        has_message = any(is_sip(labelled_input.packets[frame_id].frame) for frame_id in expected)
        lost = [frame_id for frame_id in expected - found if not labelled_input.is_inside_gap(frame_id, gaps)]
        if lost and has_message:
            yield f"{call['name']} lacks {len(lost)} packets outside its gaps"


def check_removal(directory, seed, remove_packets):
    generator = random.Random(seed)
    capture = make_calls(generator)
    capture.frames[SERVER] = remove_packets(capture.frames[SERVER], generator)
    capture.write_case(directory, allow_gaps=True)
    assert list(find_violations(directory)) == []


@pytest.mark.parametrize("remove_packets", [remove_messages_without_sdp, remove_offers, remove_media])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_removal_gives_no_foreign_packet_or_silent_loss(tmp_path, seed, remove_packets):
    check_removal(tmp_path, seed, remove_packets)


@pytest.mark.parametrize("seed", [28, 31, 59])
def test_call_without_a_captured_bye_gets_no_packets_of_later_calls(tmp_path, seed):
    check_removal(tmp_path, seed, remove_messages)


@EXPECTED_FAILURE
@pytest.mark.parametrize(
    ("seed", "remove_packets"), [(1, remove_messages), (24, remove_messages), (53, remove_interval)]
)
def test_call_without_a_captured_answer_has_a_gap_and_no_foreign_packet(tmp_path, seed, remove_packets):
    check_removal(tmp_path, seed, remove_packets)


@EXPECTED_FAILURE
def test_call_without_a_captured_invite_stays_out_of_the_previous_one(tmp_path):
    capture, remote, local = LabelledCapture(), (CALLER, 4000), (SERVER, 30000)
    first = Dialog(capture, "first", CALLER, SERVER)
    first.send_invite(0, remote)
    first.send_answer(1, local)
    capture.send_audio("first", 1.05, 5, remote, local)
    first.send_bye(5)
    second = Dialog(capture, "second", SERVER, CALLER, omitted_messages=(("INVITE", 0), ("INVITE", 100)))
    second.send_answer(5.4, ("192.168.1.2", 5000))
    capture.send_audio("second", 5.45, 9, remote, local)
    second.send_bye(9)
    capture.write_case(tmp_path, allow_gaps=True)
    assert list(find_violations(tmp_path)) == []
