"""Choppy audio, and healthy calls whose RTP has holes, through `callcap split`."""

import struct
from datetime import datetime

import pytest
from capture_files import encode_pcap
from synthetic_call import PCMU_SECTION, START_SECONDS, Party, SyntheticCall
from test_audio_findings import list_findings, make_call_with_callee_audio
from test_split_cases import CASE_DIRECTORY, split_manifests


def get_seconds(text):
    return datetime.fromisoformat(text).timestamp() - START_SECONDS


def delay_packets(call, first_index, get_time):
    call.packets[first_index:] = [(get_time(time), packet) for time, packet in call.packets[first_index:]]


def test_flawless_call_has_no_windows(tmp_path):
    call = make_call_with_callee_audio()
    call.caller.send_rtp(0, 30)
    for hop in call.split_capture(tmp_path)["media_path"]:
        assert "reported" not in hop and "windows" not in (hop["sent"] or hop["received"])


@pytest.mark.parametrize(("start", "end", "lost_of_five"),
                         [(130, 135, 2), (132.5, 137.5, 2), (134.5, 135.5, 5)])
def test_burst_of_loss_in_a_long_call_has_its_time(start, end, lost_of_five, tmp_path):
    call = make_call_with_callee_audio(180)
    call.caller.send_rtp(0, 180, is_lost=lambda index: start <= index / 50 < end and index % 5 < lost_of_five)
    manifest = call.split_capture(tmp_path)
    assert list_findings(manifest) == [("packet_loss", "caller_to_callee")]
    [finding] = manifest["findings"]
    assert start - 5 < get_seconds(finding["start"]) <= start and end <= get_seconds(finding["end"]) < end + 5
    received = manifest["media_path"][0]["received"]
    assert received["loss_percent"] < 2 and received["mos"] < 3.6
    assert received["mos"] == min(window["mos"] for window in received["windows"])


def test_even_loss_under_the_limit_is_no_finding(tmp_path):
    call = make_call_with_callee_audio(60)
    call.caller.send_rtp(0, 60, is_lost=lambda index: index % 80 == 7)
    manifest = call.split_capture(tmp_path)
    assert manifest["findings"] == [] and manifest["media_path"][0]["received"]["mos"] > 4.2


@pytest.mark.parametrize(("period", "stall", "count"),
                         [(0.5, 0.4, 16), (6, 0.4, 4), (10, 1.5, 1), (10, 3, 1)])
def test_stalls_are_late_packets(period, stall, count, tmp_path):
    call = make_call_with_callee_audio(60)
    first_index = len(call.packets)
    call.caller.send_rtp(0, 60)

    def get_arrival_time(time):
        index, offset = divmod(time - 20, period)
        return time + (stall - offset) * 0.999 if 0 <= index < count and offset < stall else time

    delay_packets(call, first_index, get_arrival_time)
    manifest = call.split_capture(tmp_path)
    assert list_findings(manifest) == [("late_packets", "caller_to_callee")]
    assert 15 <= get_seconds(manifest["findings"][0]["start"]) <= 20
    assert manifest["media_path"][0]["received"]["mos"] < 4


@pytest.mark.parametrize("advances_clock", [False, True])
def test_pauses_of_a_sender_are_no_stalls(advances_clock, tmp_path):
    call = make_call_with_callee_audio()
    for start in range(0, 30, 2):
        call.caller.send_rtp(start, start + 1.2)
        call.caller.timestamp_offset -= 0 if advances_clock else 6400
    manifest = call.split_capture(tmp_path)
    assert manifest["findings"] == [] and "windows" not in manifest["media_path"][0]["received"]


def send_reports(party, duration, count_lost_packets):
    for time in range(5, duration, 5):
        party.send_report(time, time * 50, time * 50, count_lost_packets(time))


@pytest.mark.parametrize(("duration", "count_lost_packets"), [
    pytest.param(40, lambda time: time * 50 * 15 // 100, id="steady"),
    pytest.param(180, lambda time: 100 if time > 130 else 0, id="burst"),
    pytest.param(8, lambda time: 40, id="one_report"),
])
def test_loss_that_only_the_receiver_reports(duration, count_lost_packets, tmp_path):
    call = make_call_with_callee_audio(duration)
    call.caller.send_rtp(0, duration)
    send_reports(call.caller, duration, count_lost_packets)
    manifest = call.split_capture(tmp_path)
    assert list_findings(manifest) == [("packet_loss", "callee_to_caller")]
    assert "between gw1 and 198.18.0.98" in manifest["findings"][0]["message"]
    hop = manifest["media_path"][1]
    assert hop["sent"]["mos"] > 4.3 and hop["reported"]["mos"] < 3.5


@pytest.mark.parametrize("last_report_time", [10, 35])
def test_reported_loss_is_that_of_the_time_until_the_last_report(last_report_time, tmp_path):
    call = make_call_with_callee_audio(40)
    call.caller.send_rtp(0, 40)
    send_reports(call.caller, last_report_time + 1, lambda time: time * 50 * 20 // 100)
    manifest = call.split_capture(tmp_path)
    hop = manifest["media_path"][1]
    assert hop["reported"]["loss_percent"] == pytest.approx(20, abs=0.2)
    assert get_seconds(hop["receiver_rtcp"]["end"]) == last_report_time
    assert manifest["findings"][0]["message"].startswith("20.0%")
    assert get_seconds(manifest["findings"][0]["end"]) == last_report_time


def test_report_of_loss_that_the_node_sees_is_not_counted_again(tmp_path):
    call = SyntheticCall(40)
    call.caller.send_rtp(0, 40)
    call.callee.send_rtp(0, 40, is_lost=lambda index: index % 10 == 3)
    send_reports(call.caller, 40, lambda time: time * 5)
    manifest = call.split_capture(tmp_path)
    assert len(manifest["findings"]) == 1 and "reported" not in manifest["media_path"][1]


@pytest.mark.parametrize("count_lost_packets", [lambda time: 65535, lambda time: 0 if time < 20 else 30000])
def test_impossible_report_is_ignored(count_lost_packets, tmp_path):
    call = make_call_with_callee_audio(40)
    call.caller.send_rtp(0, 40)
    send_reports(call.caller, 40, count_lost_packets)
    assert call.split_capture(tmp_path)["findings"] == []


@pytest.mark.parametrize("keeps_counting", [False, True])
def test_sender_that_stops_after_a_long_greeting_is_judged_by_its_reports(keeps_counting, tmp_path):
    call = SyntheticCall(40)
    call.caller.send_rtp(0, 40)
    call.callee.send_rtp(0, 12)
    for time in range(5, 40, 5):
        call.callee.send_report(time, (time if keeps_counting else min(time, 12)) * 50, time * 50)
    findings = list_findings(call.split_capture(tmp_path))
    assert findings == [("one_way_audio", "callee_to_caller")] * keeps_counting


@pytest.mark.parametrize("greeting_seconds", [6, 12])
@pytest.mark.parametrize("has_reports", [False, True])
def test_stop_that_may_be_voicemail_states_the_doubt(has_reports, greeting_seconds, tmp_path):
    """See journal/bugs/voicemail-without-rtcp.md. A sender whose reports stop with its RTP has failed."""
    call = SyntheticCall(40)
    call.caller.send_rtp(0, 40)
    call.callee.send_rtp(0, greeting_seconds)
    for time in range(5, greeting_seconds, 5) if has_reports else ():
        call.callee.send_report(time, time * 50, time * 50)
    [finding] = call.split_capture(tmp_path)["findings"]
    assert (finding["kind"], finding["is_certain"]) == ("one_way_audio", has_reports)
    assert ("voicemail" in finding["message"]) != has_reports


@pytest.mark.parametrize("name", ["hold", "no-audio", "packets-at-hangup", "transfer"])
def test_direct_media_has_no_finding_in_the_file_of_the_b2bua_alone(name, tmp_path):
    path = CASE_DIRECTORY / f"asterisk-direct-media-{name}/input/b2bua/eth0.pcap.gz"
    assert [manifest["findings"] for manifest in split_manifests(path, tmp_path)] == [[]]


@pytest.mark.parametrize("is_tapped", [False, True])
def test_audio_that_is_one_way_after_a_change_of_port_is_reported(is_tapped, tmp_path):
    call = SyntheticCall(30)
    for party in call.caller, call.callee:
        party.send_rtp(0, 1)
    call.caller.port += 2
    call.negotiate_media(1, 2, PCMU_SECTION, PCMU_SECTION)
    call.callee.send_rtp(1, 30)
    if is_tapped:
        (tmp_path / "capture.pcap").write_bytes(encode_pcap(call.list_frames()))
        [manifest] = split_manifests(tmp_path / "capture.pcap", tmp_path / "calls")
    else:
        manifest = call.split_capture(tmp_path)
    assert list_findings(manifest) == [("one_way_audio", "caller_to_callee")]


@pytest.mark.parametrize(("name", "expected_codec"),
                         [("G729a", "G729"), ("G.729", "G729"), ("G711U", "PCMU")])
def test_other_name_of_a_codec_is_playable(name, expected_codec, tmp_path):
    call = SyntheticCall(2, f"m=audio {{}} RTP/AVP 98\r\na=rtpmap:98 {name}/8000")
    call.caller.send_rtp(0, 2, payload_type=98)
    [hop] = call.split_capture(tmp_path)["media_path"]
    assert (hop["codec"], hop["is_playable"]) == (expected_codec, True)


def make_call_with_digits(payload_type, payload_prefix=b""):
    formats = "a=rtpmap:96 telephone-event/8000\r\na=rtpmap:97 red/8000"
    call = SyntheticCall(20, "m=audio {} RTP/AVP 0 13 96 97\r\n" + formats)
    call.callee.send_rtp(0, 20)
    for index in range(72):
        number, offset = divmod(index + 8, 8)
        marked_type = payload_type | (offset == 0) << 7
        header = struct.pack("!BBHII", 0x80, marked_type, 1002 + index, 50_000 + 16000 * number, 1)
        event = struct.pack("!BBH", 5, 10, 160 * offset)
        call.caller.send_datagram(2 * number + offset / 50, header + payload_prefix + event)
    return call


def test_redundant_events_are_no_audio(tmp_path):
    manifest = make_call_with_digits(97, bytes([96])).split_capture(tmp_path)
    assert list_findings(manifest) == [("one_way_audio", "caller_to_callee")]


def test_redundant_audio_is_audio(tmp_path):
    call = SyntheticCall(20, "m=audio {} RTP/AVP 0 97\r\na=rtpmap:97 red/8000")
    for party in call.caller, call.callee:
        party.send_rtp(0, 20, payload_type=97)
    assert call.split_capture(tmp_path)["findings"] == []


def test_party_with_only_comfort_noise_and_digits_has_nothing_to_say(tmp_path):
    call = make_call_with_digits(96)
    call.caller.send_rtp(0, 0.02, payload_type=13)
    assert call.split_capture(tmp_path)["findings"] == []


@pytest.mark.parametrize("is_signaled", [False, True])
def test_packets_that_went_to_another_host_between_two_offers_are_no_loss(is_signaled, tmp_path):
    call = SyntheticCall(30)
    call.caller.send_rtp(0, 30, is_lost=lambda index: 50 <= index < 1000)
    call.callee.send_rtp(0, 1)
    call.callee.send_rtp(20, 30)
    if is_signaled:
        call.callee.encode_sdp = Party(call, "198.18.0.77", 30000, 3).encode_sdp
        call.negotiate_media(1.1, 2, PCMU_SECTION, PCMU_SECTION)
        del call.callee.encode_sdp
        call.negotiate_media(19.9, 3, PCMU_SECTION, PCMU_SECTION)
    # The other address is a node's too, so the media is not direct.
    kinds = {kind for kind, _ in list_findings(call.split_capture(tmp_path, ["198.18.0.77"]))}
    assert ("packet_loss" in kinds) != is_signaled


@pytest.mark.parametrize("seconds", [10, 19, 100])
@pytest.mark.parametrize("cause", ["loss", "hold", "pause"])
def test_long_hole_in_a_stream_is_a_fault_only_if_packets_are_lost(cause, seconds, tmp_path):
    end = 12 + seconds
    call = make_call_with_callee_audio(end + 10)
    call.caller.send_rtp(0, 12)
    call.caller.sequence_number += 0 if cause == "pause" else 50 * seconds
    call.caller.send_rtp(end, end + 10)
    if cause == "hold":
        call.negotiate_media(12, 2, PCMU_SECTION + "\r\na=recvonly", PCMU_SECTION + "\r\na=sendonly")
        call.negotiate_media(end, 3, PCMU_SECTION, PCMU_SECTION)
    expected_findings = [("one_way_audio", "caller_to_callee"), ("packet_loss", "caller_to_callee")]
    assert list_findings(call.split_capture(tmp_path)) == expected_findings * (cause == "loss")
