"""Media on addresses that no current SDP has, while no other call competes for them."""

import struct

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture

CALLER_MEDIA, SERVER_MEDIA = (CALLER, 4000), (SERVER, 12000)
PRIVATE_CALLER_HOST, PUBLIC_SERVER_HOST = "192.168.1.20", "198.18.9.9"


def start_call(capture, name, time, offer, answer):
    dialog = Dialog(capture, name, CALLER, SERVER)
    dialog.send_invite(time, offer)
    dialog.send_answer(time + 0.5, answer)
    return dialog


def leave_media_path(dialog, time):
    dialog.send_message(time, "INVITE", media=(CALLEE, 6000), number=2, is_callee_transaction=True)
    dialog.send_message(time + 0.03, "INVITE", 200, CALLER_MEDIA, number=2, is_callee_transaction=True)
    dialog.send_message(time + 0.04, "ACK", number=2, is_callee_transaction=True)


@pytest.mark.parametrize("pause", [3, 12, 40, 600])
@pytest.mark.parametrize("protocol", ["rtp", "rtcp"])
def test_server_uses_its_former_port_during_the_call(tmp_path, pause, protocol):
    capture = LabelledCapture()
    capture.optional_findings = ["no_audio", "one_way_audio"]
    dialog = start_call(capture, "call", 0, CALLER_MEDIA, SERVER_MEDIA)
    capture.send_audio("call", 0.5, 1, CALLER_MEDIA, SERVER_MEDIA)
    leave_media_path(dialog, 1)
    if protocol == "rtp":
        capture.send_audio("call", 1 + pause, 3 + pause, SERVER_MEDIA, CALLER_MEDIA)
    else:
        report = struct.pack("!BBHI", 128, 201, 1, 7)
        capture.send_udp("call", 1 + pause, (SERVER, 12001), (CALLER, 4001), report)
    dialog.send_bye(5 + pause)
    capture.assert_dumps(tmp_path)


def test_former_port_belongs_to_the_next_call_that_obtains_it(tmp_path):
    capture = LabelledCapture()
    capture.optional_findings = ["no_audio", "one_way_audio"]
    first = start_call(capture, "first", 0, CALLER_MEDIA, SERVER_MEDIA)
    capture.send_audio("first", 0.5, 1, CALLER_MEDIA, SERVER_MEDIA)
    leave_media_path(first, 1)
    second = start_call(capture, "second", 30, (CALLER, 4002), SERVER_MEDIA)
    capture.send_audio("second", 30.5, 33, (CALLER, 4002), SERVER_MEDIA)
    second.send_bye(33)
    first.send_bye(40)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("nat_host", [CALLER, "198.19.0.77"])
@pytest.mark.parametrize("port_step", [0, 2])
def test_calls_of_a_server_behind_one_to_one_nat_in_a_single_file(tmp_path, nat_host, port_step):
    """With a `port_step` of 0, the calls follow each other on one port. Otherwise they overlap."""
    capture = LabelledCapture()
    for number in range(3):
        start, port = number * (0.3 if port_step else 5), 12000 + number * port_step
        name = f"call{number}"
        dialog = start_call(capture, name, start, (PRIVATE_CALLER_HOST, 4000), (PUBLIC_SERVER_HOST, port))
        capture.send_audio(name, start + 0.55, start + 4, (nat_host, 41000 + 2 * number), (SERVER, port))
        dialog.send_bye(start + 4)
    capture.assert_dumps(tmp_path, is_single_file=True)


@pytest.mark.parametrize("query_time", [-0.1, 0.1, 0.4])
def test_address_discovery_before_the_answer_gives_no_gap(tmp_path, query_time):
    capture = LabelledCapture()
    dialog = start_call(capture, "call", 0, CALLER_MEDIA, SERVER_MEDIA)
    stun_server, identifier = ("198.19.0.50", 3478), bytes.fromhex("2112a442") + bytes(12)
    capture.send_udp("", query_time, SERVER_MEDIA, stun_server, b"\0\1\0\0" + identifier)
    capture.send_udp("", query_time + 0.02, stun_server, SERVER_MEDIA, b"\1\1\0\0" + identifier)
    capture.send_audio("call", 0.55, 3, CALLER_MEDIA, SERVER_MEDIA)
    dialog.send_bye(3)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize(("start", "end"), [(4, 8), (20, 24), (6, 80)])
def test_late_stream_from_an_unnamed_host_is_in_the_dump(tmp_path, start, end):
    capture = LabelledCapture()
    capture.optional_findings = ["no_audio", "one_way_audio"]
    dialog = start_call(capture, "call", 0, (PRIVATE_CALLER_HOST, 4000), SERVER_MEDIA)
    capture.send_audio("call", start, end, ("198.19.0.77", 41000), SERVER_MEDIA)
    dialog.send_bye(end)
    capture.assert_dumps(tmp_path)
