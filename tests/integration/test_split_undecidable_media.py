"""Each case of "What no capture can decide" in docs/design/attribution.md states its doubt in the manifest.

A test sends the rare execution. The ordinary one has the same capture, and needs these packets in its dump.
"""

import json

from labelled_capture import CALLER, RELAY, SERVER, Dialog, LabelledCapture
from test_split_cases import (
    EXPECTED_FAILURE,
    LabelledInput,
    parse_frame_ranges,
    parse_time_us,
    split_manifests,
)
from test_split_stale_senders import SERVER_MEDIA, add_signaling, send_rtp

PARTY = CALLER, 4000


def split_doubtful_call(capture, directory, name):
    """Checks that the call `name` has another call's packets, all in streams that the manifest marks."""
    capture.write_case(directory, allow_gaps=True)
    labelled_input = LabelledInput(directory)
    [call] = [call for call in json.loads((directory / "expected.json").read_text())["calls"]
              if call["name"] == name]
    [manifest] = [manifest for manifest in split_manifests(labelled_input.path, directory / "calls")
                  if manifest["call_ids"] == call["call_ids"]]
    foreign_ids = set(labelled_input.label_dump(manifest, directory / "calls").frame_ids).difference(
        parse_frame_ranges(call["packets"]))
    assert foreign_ids
    for packet in (labelled_input.packets[frame_id] for frame_id in foreign_ids):
        ssrc = f"0x{packet.frame[50:54].hex()}"
        assert any(stream["is_attributed_by_address"] and stream["ssrc"] == ssrc
                   and parse_time_us(stream["start"]) <= packet.time <= parse_time_us(stream["end"])
                   for stream in manifest["streams"])
    return manifest


def relabel_packets(capture, start, end, call):
    """The RTP from `start` to `end` keeps its SSRC and numbering, but is that of `call`."""
    capture.frames[SERVER] = [(time, packet, call if start <= time < end and packet[28] == 0x80 else owner)
                              for time, packet, owner in capture.frames[SERVER]]


def test_outside_relay_forwards_a_stale_sender_in_place_of_a_silent_party(tmp_path):
    capture = LabelledCapture()
    add_signaling(capture, "next", (0, 1, 8), PARTY)
    send_rtp(capture, "stale", 1.05, 5, PARTY, SERVER_MEDIA)
    split_doubtful_call(capture, tmp_path, "next")


@EXPECTED_FAILURE
def test_dump_of_a_silent_party_has_no_packet_of_a_forwarded_stale_sender(tmp_path):
    capture = LabelledCapture()
    add_signaling(capture, "next", (0, 1, 8), PARTY)
    send_rtp(capture, "stale", 1.05, 5, PARTY, SERVER_MEDIA)
    capture.assert_dumps(tmp_path, allow_gaps=True)


def test_outside_relay_forwards_a_stale_sender_beside_the_party_for_over_10_seconds(tmp_path):
    capture = LabelledCapture()
    add_signaling(capture, "next", (0, 1, 15), PARTY)
    for call in "next", "stale":
        send_rtp(capture, call, 1.05, 15, PARTY, SERVER_MEDIA)
    split_doubtful_call(capture, tmp_path, "next")


def test_relay_without_a_capture_splices_a_stale_sender_into_a_running_stream(tmp_path):
    capture, relay_media = LabelledCapture(), (RELAY, 30000)
    add_signaling(capture, "call", (0, 1, 8), relay_media)
    send_rtp(capture, "call", 1.05, 8, relay_media, SERVER_MEDIA)
    del capture.frames[RELAY]
    relabel_packets(capture, 3, 5, "stale")
    split_doubtful_call(capture, tmp_path, "call")


def start_call_without_captured_end(capture):
    dialog = Dialog(capture, "first", CALLER, SERVER)
    dialog.send_invite(0, PARTY)
    dialog.send_answer(1, SERVER_MEDIA)


def test_sender_continues_into_a_call_without_captured_signaling(tmp_path):
    capture = LabelledCapture()
    start_call_without_captured_end(capture)
    send_rtp(capture, "first", 1.05, 4, SERVER_MEDIA, PARTY)
    send_rtp(capture, "first", 1.05, 12, PARTY, SERVER_MEDIA)
    relabel_packets(capture, 5, 13, "next")
    assert not split_doubtful_call(capture, tmp_path, "first")["is_end_confirmed"]


def test_capture_lacks_an_end_and_the_setup_of_the_next_call_on_the_same_addresses(tmp_path):
    capture = LabelledCapture()
    start_call_without_captured_end(capture)
    capture.send_audio("first", 1.05, 4, PARTY, SERVER_MEDIA)
    capture.send_audio("next", 6, 10, PARTY, SERVER_MEDIA)
    assert not split_doubtful_call(capture, tmp_path, "first")["is_end_confirmed"]


def test_stale_sender_at_the_address_of_a_silent_party_stops_with_its_call(tmp_path):
    capture = LabelledCapture()
    add_signaling(capture, "stale", (0, 1, 4), ("192.168.1.2", 5000))
    send_rtp(capture, "stale", 1.05, 12, PARTY, SERVER_MEDIA)
    add_signaling(capture, "next", (4.5, 5.5, 12), ("192.168.1.3", 5000))
    split_doubtful_call(capture, tmp_path, "next")
