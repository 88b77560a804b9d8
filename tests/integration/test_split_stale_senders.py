"""Senders that miss the end of their call, or ignore its SDP, while another call has the port."""

import json
import os
import random
import struct

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from synthetic_call import PACKET_SECONDS

SERVER_MEDIA = SERVER, 30000
AUDIO_FINDINGS = ["no_audio", "one_way_audio", "foreign_stream", "foreign_stream_forwarded", "wrong_latch"]


def send_rtp(capture, call, start, end, source, destination):
    ssrc, number, timestamp = (capture.random.getrandbits(count) for count in (32, 15, 30))
    for index in range(round((end - start) / PACKET_SECONDS)):
        header = struct.pack("!BBHII", 0x80, 0, number + index, timestamp + 160 * index, ssrc)
        payload = header + capture.random.randbytes(20)
        capture.send_udp(call, start + index * PACKET_SECONDS, source, destination, payload)


def add_signaling(capture, call, times, offer, answer=SERVER_MEDIA, sdp_lines=""):
    start, answer_time, end = times
    dialog = Dialog(capture, call, CALLER, SERVER, to_number=call, offer_lines=sdp_lines)
    dialog.send_invite(start, offer)
    dialog.send_message(answer_time, "INVITE", 200, answer, sdp_lines=sdp_lines)
    dialog.send_message(answer_time + 0.02, "ACK")
    dialog.send_bye(end)


@pytest.mark.parametrize("second_offer", [("192.168.1.3", 5000), ("192.168.1.2", 5002), (CALLER, 60000)])
@pytest.mark.parametrize("second_start", [2, 4.5])
@pytest.mark.parametrize(("second_end", "sender_end"), [(20, 24), (20, 20.6), (30, 22), (40, 60)])
def test_stale_sender_stays_out_of_a_silent_call(
    tmp_path, second_offer, second_start, second_end, sender_end
):
    """With a `second_start` before the first call's end at 4 s, the calls share the port."""
    capture = LabelledCapture()
    capture.optional_findings = AUDIO_FINDINGS
    add_signaling(capture, "a", (0, 1, 4), ("192.168.1.2", 5000))
    send_rtp(capture, "a", 1.05, sender_end, (CALLER, 41000), SERVER_MEDIA)
    send_rtp(capture, "a", 1.05, 4, SERVER_MEDIA, (CALLER, 41000))
    add_signaling(capture, "b", (second_start, second_start + 1, second_end), second_offer)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("seed", range(int(os.environ.get("CALLCAP_SEED_COUNT", 16))))
def test_random_stale_senders_and_silent_calls_exchange_no_packets(tmp_path, seed):
    """Each phone behind the NAT has its own socket. Odd seeds overlap the calls on the server's port."""
    capture, generator, start = LabelledCapture(), random.Random(seed), 0
    capture.optional_findings = AUDIO_FINDINGS
    senders, ends = [], []
    for index, call in enumerate("abcde"):
        answer = start + generator.choice([0.1, 1, 4])
        end = answer + generator.choice([1, 3, 14])
        actual = CALLER, 41000 + 2 * index
        offer = generator.choice([actual, (CALLER, 60000 + 2 * index), (f"192.168.1.{2 + index}", 5000)])
        add_signaling(capture, call, (start, answer, end), offer)
        ends.append(end)
        if generator.random() < 0.6:
            send_rtp(capture, call, answer + 0.07, end, SERVER_MEDIA, actual)
            senders.append((call, answer + 0.05, end, generator.choice([0, 0.5, 5, 25]), actual))
        start = (start if seed % 2 else end) + generator.choice([0.3, 1, 3])
    for call, first_time, end, overrun, actual in senders:
        # No capture can tell a sender that stops with another call from the party of that call.
        while overrun and any(-0.3 < end + overrun - other_end < 0.3 for other_end in ends):
            overrun += 0.35
        send_rtp(capture, call, first_time, end + overrun, actual, SERVER_MEDIA)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("has_first_audio", [False, True])
@pytest.mark.parametrize(("second_port", "second_lines"), [(30000, ""), (30001, "a=rtcp-mux\r\n")])
@pytest.mark.parametrize("private_host", [None, "192.168.1.2"])
def test_rtcp_on_the_default_port_stays_out_of_the_call_that_announced_it(
    tmp_path, has_first_audio, second_port, second_lines, private_host
):
    """The first call's party ignores its rtcp-mux, and reports with an SSRC of its own."""
    capture = LabelledCapture()
    capture.optional_findings = AUDIO_FINDINGS
    for call, source_port, port, lines in [
        ("a", 41000, 30000, "a=rtcp-mux\r\n"),
        ("b", 42000, second_port, second_lines),
    ]:
        start = 0 if call == "a" else 4.5
        offer = private_host or CALLER, source_port
        add_signaling(capture, call, (start, start + 0.5, start + 12), offer, (SERVER, port), lines)
        if call == "b" or has_first_audio:
            capture.send_audio(call, start + 0.55, start + 12, (CALLER, source_port), (SERVER, port))
    for time in 7, 10:
        capture.send_udp("a", time, (CALLER, 41001), (SERVER, 30001), struct.pack("!BBHI", 128, 201, 1, 7))
    capture.assert_dumps(tmp_path, allow_gaps=True)


def test_manifest_marks_the_streams_that_only_addresses_attribute(tmp_path):
    capture, core = LabelledCapture(), (SERVER, 30002)
    incoming = Dialog(capture, "a", CALLER, SERVER)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, invite_headers=f"X-CID: {incoming.call_id}\r\n")
    incoming.send_invite(0, (CALLER, 4000))
    outgoing.send_invite(0.01, core)
    outgoing.send_answer(1, (CALLEE, 6000))
    incoming.send_answer(1.01, SERVER_MEDIA)
    capture.send_audio("a", 1.1, 4, (CALLER, 4000), SERVER_MEDIA, core, (CALLEE, 6000))
    incoming.send_bye(4)
    outgoing.send_bye(4.01)
    capture.assert_dumps(tmp_path)

    [path] = (tmp_path / "calls").glob("*.json")
    streams = json.loads(path.read_text())["streams"]
    marks = {(stream["evidence"], stream["is_attributed_by_address"]) for stream in streams}
    assert marks == {("both_addresses", True), ("forwarded_copy", False)}
