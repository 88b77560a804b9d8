"""Runs `callcap split` on a server with one media port for all calls, whose parties are behind one NAT."""

import json
import os
import random

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from test_split_cases import EXPECTED_FAILURE, assert_dumps_match_labels

SERVER_MEDIA = SERVER, 30000
CLOSE_NOTIFY = b"\x15\xfe\xfd" + bytes(8) + b"\0\2\1\0"


def add_call(capture, call, times, is_inbound, announced, actual, signaling_host=CALLER, has_audio=True):
    """The party announces the address `announced`, and uses `actual`."""
    start, answer, end = times
    dialog = Dialog(capture, call, *(signaling_host, SERVER)[::1 if is_inbound else -1], to_number=call)
    dialog.send_invite(start, announced if is_inbound else SERVER_MEDIA)
    dialog.send_answer(answer, SERVER_MEDIA if is_inbound else announced)
    if has_audio:
        capture.send_audio(call, answer + 0.1, end, actual, SERVER_MEDIA)
    dialog.send_bye(end + 0.005)


def allow_no_audio(directory, silent_calls):
    expected = json.loads((directory / "expected.json").read_text())
    for call in expected["calls"]:
        call["optional_findings"] = ["no_audio"] * (call["name"] in silent_calls)
    (directory / "expected.json").write_text(json.dumps(expected))


def make_two_calls(announced_host, signaling_host, second_end):
    """Call b is answered while call a rings."""
    capture = LabelledCapture()
    add_call(capture, "a", (0, 8, 15), False, (announced_host, 5000), (CALLER, 41000))
    add_call(capture, "b", (2, 3, second_end), True, (announced_host, 5002), (CALLER, 42000), signaling_host)
    return capture


@pytest.mark.parametrize("announced_host", ["192.168.1.2", CALLER])
@pytest.mark.parametrize("signaling_host", [CALLER, CALLEE])
@pytest.mark.parametrize("second_end", [6, 12])
def test_call_that_is_answered_later_gets_no_foreign_stream(
    tmp_path, announced_host, signaling_host, second_end
):
    make_two_calls(announced_host, signaling_host, second_end).assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("announced_host", ["192.168.1.2", CALLER])
def test_streams_that_start_and_stop_with_their_calls_are_complete(tmp_path, announced_host):
    make_two_calls(announced_host, CALLER, 12).assert_dumps(tmp_path)


def test_sender_that_stops_with_another_call_stays_out_of_it(tmp_path):
    capture, actual = LabelledCapture(), (CALLER, 41004)
    add_call(capture, "a", (0.6, 0.7, 4.7), True, (CALLER, 60000), (CALLER, 41000))
    add_call(capture, "b", (1.3, 2.3, 8.97), True, (CALLER, 60002), (CALLER, 41002))
    add_call(capture, "c", (3.9, 4.9, 8.5), False, ("192.168.1.4", 5000), actual, has_audio=False)
    capture.send_audio("c", 5, 8.92, actual, SERVER_MEDIA)
    add_call(capture, "d", (6.6, 6.8, 13.2), True, ("192.168.1.5", 5000), (CALLER, 41006))
    capture.assert_dumps(tmp_path, allow_gaps=True)


def test_unanswered_offer_does_not_take_the_early_media_of_another_call(tmp_path):
    capture = LabelledCapture()
    add_call(capture, "a", (3, 6, 7.4), False, (CALLEE, 60000), (CALLEE, 41000), CALLEE, has_audio=False)
    add_call(capture, "b", (4.3, 7.3, 13.7), True, (CALLER, 41002), (CALLER, 41002))
    dialog = Dialog(capture, "c", CALLEE, SERVER, to_number="c")
    dialog.send_invite(5.4, ("192.168.1.4", 5000))
    dialog.send_message(5.5, "INVITE", 183, SERVER_MEDIA)
    capture.send_audio("c", 5.53, 8.4, (CALLER, 41004), SERVER_MEDIA)
    dialog.send_message(8.4, "INVITE", 486)
    capture.write_case(tmp_path, allow_gaps=True)
    allow_no_audio(tmp_path, {"a"})

    assert_dumps_match_labels(tmp_path, tmp_path / "calls")


@EXPECTED_FAILURE
def test_stream_from_a_host_in_no_message_of_its_call_is_complete(tmp_path):
    make_two_calls("192.168.1.2", CALLEE, 6).assert_dumps(tmp_path)


@EXPECTED_FAILURE
def test_streams_of_simultaneous_calls_from_one_host_are_complete(tmp_path):
    capture = LabelledCapture()
    for index, call in enumerate("ab"):
        add_call(capture, call, (0, 1, 6), True, (CALLER, 60000 + 2 * index), (CALLER, 41000 + 2 * index))
    capture.assert_dumps(tmp_path)


def test_last_packets_of_a_call_are_no_foreign_stream_of_the_next(tmp_path):
    capture = LabelledCapture()
    add_call(capture, "a", (0, 0.1, 3.1), False, (CALLER, 60000), (CALLER, 41000))
    add_call(capture, "b", (3, 4, 7), False, (CALLER, 60002), (CALLER, 41002))
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("seed", range(int(os.environ.get("CALLCAP_SEED_COUNT", 12))))
def test_random_overlapping_calls_exchange_no_packets(tmp_path, seed):
    capture, generator, start = LabelledCapture(), random.Random(seed), 0
    silent_calls = set()
    for index, call in enumerate("abcdefgh"):
        start += generator.choice([0.2, 1, 3])
        answer = start + generator.choice([0.1, 1, 4])
        end = answer + generator.choice([1, 3, 8])
        actual = CALLER, 41000 + 2 * index
        announced = generator.choice([actual, (CALLER, 60000 + 2 * index), (f"192.168.1.{2 + index}", 5000)])
        has_audio = generator.random() < 0.8
        add_call(capture, call, (start, answer, end), generator.random() < 0.6, announced, actual,
                 generator.choice([CALLER, CALLEE]), has_audio)
        if has_audio:
            capture.send_udp(call, end + 0.02, actual, SERVER_MEDIA, CLOSE_NOTIFY + call.encode())
        else:
            silent_calls.add(call)
    capture.write_case(tmp_path, allow_gaps=True)
    allow_no_audio(tmp_path, silent_calls)

    assert_dumps_match_labels(tmp_path, tmp_path / "calls")


@pytest.mark.parametrize("announced", [(CALLER, 41000), (CALLER, 60000), ("192.168.1.2", 5000)])
@pytest.mark.parametrize("is_inbound", [False, True])
def test_last_dtls_packet_does_not_enter_the_next_call_on_its_addresses(tmp_path, announced, is_inbound):
    capture, actual = LabelledCapture(), (CALLER, 41000)
    add_call(capture, "a", (0, 1, 5), True, announced, actual)
    capture.send_udp("a", 5.02, actual, SERVER_MEDIA, CLOSE_NOTIFY)
    add_call(capture, "b", (5.1, 5.2, 9), is_inbound, announced, actual)
    capture.assert_dumps(tmp_path, allow_gaps=True)
