"""Audio faults and the healthy traffic that resembles them, through `callcap split`."""

import pytest
from capture_files import encode_pcap
from synthetic_call import PCMU_SECTION, SyntheticCall, encode_ip
from test_split_cases import split_manifests

OPUS_SECTION = "m=audio {{}} RTP/AVP {0}\r\na=rtpmap:{0} opus/48000/2"


def list_findings(manifest):
    return [(finding["kind"], finding["direction"]) for finding in manifest["findings"]]


def assert_healthy(manifest):
    assert manifest["findings"] == []
    for hop in manifest["media_path"]:
        observation = hop["sent"] or hop["received"]
        assert observation["loss_percent"] == 0 and observation["jitter_ms"] < 1


def make_call_with_callee_audio(duration=30):
    call = SyntheticCall(duration)
    call.callee.send_rtp(0, duration)
    return call


@pytest.mark.parametrize("stop_time", [2, 22])
def test_audio_that_stops_is_one_way(stop_time, tmp_path):
    call = make_call_with_callee_audio()
    call.caller.send_rtp(0, stop_time)
    manifest = call.split_capture(tmp_path)
    assert list_findings(manifest) == [("one_way_audio", "caller_to_callee")]
    assert manifest["media_path"][0]["is_broken"] and manifest["media_path"][0]["received"]["mos"] is None


def test_hop_is_playable_through_its_less_frequent_codec(tmp_path):
    call = SyntheticCall(9, "m=audio {} RTP/AVP 0 3")
    call.caller.send_rtp(0, 3)
    call.caller.send_rtp(3, 9, payload_type=3)
    [hop] = call.split_capture(tmp_path)["media_path"]
    assert (hop["codec"], hop["is_playable"], hop["unplayable_codecs"]) == ("GSM", True, ["GSM"])


@pytest.mark.parametrize("delay_seconds", [0.001, 0.05])
def test_duplicates_do_not_lower_the_loss(delay_seconds, tmp_path):
    call = make_call_with_callee_audio(10)
    first_index = len(call.packets)
    call.caller.send_rtp(0, 10, is_lost=lambda index: index % 5 == 2)
    call.packets += [(time + delay_seconds, packet) for time, packet in call.packets[first_index:]]
    assert call.split_capture(tmp_path)["media_path"][0]["received"]["loss_percent"] == 20


@pytest.mark.parametrize("delay_seconds", [0.11, 0.41, 1.41, 1.95])
def test_reordered_packets_are_no_loss(delay_seconds, tmp_path):
    call = make_call_with_callee_audio(10)
    first_index = len(call.packets)
    call.caller.send_rtp(0, 10)
    for index in range(first_index + 5, first_index + 400, 10):
        time, packet = call.packets[index]
        call.packets[index] = (time + delay_seconds, packet)
    assert list_findings(call.split_capture(tmp_path)) == []


def test_audio_that_starts_late_is_one_way(tmp_path):
    call = make_call_with_callee_audio()
    call.caller.send_rtp(8, 30)
    assert list_findings(call.split_capture(tmp_path)) == [("one_way_audio", "caller_to_callee")]


@pytest.mark.parametrize("is_still_sending", [False, True])
def test_rtcp_tells_a_silent_sender_from_dropped_rtp(is_still_sending, tmp_path):
    call = make_call_with_callee_audio()
    call.caller.send_rtp(0, 3)
    for time in range(5, 30, 5):
        call.caller.send_report(time, 50 * (time if is_still_sending else 3), 50 * time)
    assert (
        list_findings(call.split_capture(tmp_path))
        == [("one_way_audio", "caller_to_callee")] * is_still_sending
    )


@pytest.mark.parametrize("pause_seconds", [0.5, 8])
def test_silence_suppression_is_healthy(pause_seconds, tmp_path):
    call = make_call_with_callee_audio()
    call.caller.send_rtp(0, 3)
    call.caller.send_rtp(3 + pause_seconds, 15)
    assert_healthy(call.split_capture(tmp_path))


def test_silence_after_comfort_noise_is_healthy(tmp_path):
    call = make_call_with_callee_audio()
    call.caller.send_rtp(0, 12)
    call.caller.send_rtp(12, 12.02, payload_type=13)
    assert_healthy(call.split_capture(tmp_path))


@pytest.mark.parametrize("is_renegotiated", [False, True])
def test_audio_that_stops_in_both_directions_may_have_moved(is_renegotiated, tmp_path):
    call = SyntheticCall(30)
    call.caller.send_rtp(0, 12)
    call.callee.send_rtp(0, 12)
    if is_renegotiated:
        call.negotiate_media(12, 2, *(f"{PCMU_SECTION}\r\nc=IN IP4 198.18.7.{host}" for host in (1, 2)))
    kinds = [kind for kind, _ in list_findings(call.split_capture(tmp_path))]
    assert kinds == ([] if is_renegotiated else ["no_audio", "no_audio"])


def test_receiver_that_stops_receiving_is_one_way(tmp_path):
    call = make_call_with_callee_audio()
    call.caller.send_rtp(0, 30)
    for time in range(5, 30, 5):
        call.caller.send_report(time, 50 * time, 50 * min(time, 9))
    assert list_findings(call.split_capture(tmp_path)) == [("one_way_audio", "callee_to_caller")]


def test_outage_in_a_long_call_is_found(tmp_path):
    call = make_call_with_callee_audio(500)
    call.caller.send_rtp(0, 500, is_lost=lambda index: 1000 <= index < 1400)
    assert [kind for kind, _ in list_findings(call.split_capture(tmp_path))] == [
        "one_way_audio",
        "packet_loss",
    ]


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_loss_counts_unless_the_receiver_refutes_it(is_confirmed, tmp_path):
    call = make_call_with_callee_audio()
    call.caller.send_rtp(0, 30, is_lost=lambda index: index % 10 == 5)
    for time in range(5, 30, 5):
        call.callee.send_report(time, 50 * time, 50 * time, 5 * time * is_confirmed)
    assert list_findings(call.split_capture(tmp_path)) == [("packet_loss", "caller_to_callee")] * is_confirmed


@pytest.mark.parametrize("attribute, step", [("timestamp_offset", 900_000_000), ("sequence_number", 15)])
def test_renumbering_is_no_loss(attribute, step, tmp_path):
    call = make_call_with_callee_audio(12)
    for start in range(0, 12, 3):
        call.caller.send_rtp(start, start + 3)
        setattr(call.caller, attribute, getattr(call.caller, attribute) + step)
        step *= -1 if attribute == "timestamp_offset" else 1
    assert_healthy(call.split_capture(tmp_path))


def test_loss_before_a_node_sends_is_found(tmp_path):
    call = SyntheticCall(10)
    call.caller.send_rtp(0, 10)
    call.callee.send_rtp(0, 10, is_lost=lambda index: index % 10 == 5)
    assert list_findings(call.split_capture(tmp_path)) == [("packet_loss", "callee_to_caller")]


@pytest.mark.parametrize("pause_time", [0, 1])
def test_stop_without_the_usual_comfort_noise_is_one_way(pause_time, tmp_path):
    call = make_call_with_callee_audio()
    call.caller.send_rtp(0, pause_time)
    call.caller.send_rtp(pause_time, pause_time + 0.02, payload_type=13)
    call.caller.send_rtp(2, 3)
    assert list_findings(call.split_capture(tmp_path)) == [("one_way_audio", "caller_to_callee")]


@pytest.mark.parametrize("callee_host", ["127.0.0.1", "127.0.0.2"])
@pytest.mark.parametrize("is_caller_silent", [False, True])
def test_call_on_loopback_has_only_its_fault(callee_host, is_caller_silent, tmp_path):
    call = SyntheticCall(12, caller_host="127.0.0.1", gateway_host=callee_host)
    call.callee.send_rtp(0, 12)
    call.caller.send_rtp(0, 0 if is_caller_silent else 12)
    (tmp_path / "lo.pcap").write_bytes(encode_pcap(call.list_frames()))
    [manifest] = split_manifests(tmp_path / "lo.pcap", tmp_path / "calls")
    assert list_findings(manifest) == [("one_way_audio", "caller_to_callee")] * is_caller_silent


def test_jitter_is_measured(tmp_path):
    call = make_call_with_callee_audio()
    call.packets[-1500::2] = [(time + 0.012, packet) for time, packet in call.packets[-1500::2]]
    [hop] = call.split_capture(tmp_path)["media_path"]
    assert hop["sent"]["jitter_ms"] == pytest.approx(12, abs=0.1)


def test_icmp_redirect_is_no_error(tmp_path):
    call = make_call_with_callee_audio()
    call.packets += [
        (time + 0.001, encode_ip("198.18.0.254", call.callee.host, 1, b"\5\1" + bytes(6) + packet[:68]))
        for time, packet in call.packets[-1500::50]
    ]
    call.caller.send_rtp(0, 30)
    assert_healthy(call.split_capture(tmp_path))


def test_static_payload_type_after_comfort_noise_is_playable(tmp_path):
    call = SyntheticCall(6, "m=audio {} RTP/AVP 8 13")
    for party in call.caller, call.callee:
        party.send_rtp(0, 0.02, payload_type=13)
        party.send_rtp(2, 6, payload_type=8)
    assert [(hop["codec"], hop["is_playable"]) for hop in call.split_capture(tmp_path)["media_path"]] == [
        ("PCMA", True)
    ] * 2


def test_each_direction_has_its_receivers_payload_types(tmp_path):
    call = SyntheticCall(1, OPUS_SECTION.format(111) + "\r\na=rtpmap:96 iLBC/8000", OPUS_SECTION.format(96))
    call.caller.send_rtp(0, 1, 96, 48000)
    call.callee.send_rtp(0, 1, 111, 48000)
    manifest = call.split_capture(tmp_path)
    assert_healthy(manifest)
    assert [hop["codec"] for hop in manifest["media_path"]] == ["OPUS", "OPUS"]


def test_change_of_clock_rate_is_no_jitter(tmp_path):
    call = SyntheticCall(10)
    call.negotiate_media(5, 2, *[OPUS_SECTION.format(111)] * 2)
    for party in call.caller, call.callee:
        party.send_rtp(0, 5)
        party.timestamp_offset -= 5 * (48000 - 8000)
        party.send_rtp(5, 10, 111, 48000)
    assert_healthy(call.split_capture(tmp_path))


def test_fax_is_neither_hold_nor_silence(tmp_path):
    call = SyntheticCall(20)
    call.negotiate_media(4, 2, *["m=image {} udptl t38"] * 2)
    for party in call.caller, call.callee:
        party.send_rtp(0, 4)
        for index in range(100):
            party.send_datagram(5 + index * 0.04, index.to_bytes(2, "big") + b"\6\xc0\1\x80\0\0\xff\0\0")
    manifest = call.split_capture(tmp_path)
    assert_healthy(manifest)
    assert manifest["legs"][0]["holds"] == []


@pytest.mark.parametrize("is_accepted", [False, True])
def test_optional_srtp_is_encrypted_if_the_answer_has_a_key(is_accepted, tmp_path):
    offer = PCMU_SECTION + "\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + "A" * 40
    call = SyntheticCall(3, offer, offer if is_accepted else PCMU_SECTION)
    for party in (call.caller, call.callee):
        party.send_rtp(0, 3)
    assert [hop["is_encrypted"] for hop in call.split_capture(tmp_path)["media_path"]] == [is_accepted] * 2
