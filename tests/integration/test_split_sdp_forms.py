"""Runs `callcap split` on SDP with reordered sections, alternative addresses and unusual MIME bodies."""

import pytest
from synthetic_call import PCMU_SECTION, SyntheticCall, encode_udp
from test_split_indirect_media import CALLER, GATEWAY, split_nodes

NO_AUDIO, NO_VIDEO, VIDEO = "m=audio 0 RTP/AVP 0", "m=video 0 RTP/AVP 96", "m=video 5004 RTP/AVP 96"
FAX = "m=image {} udptl t38"
OTHER_HOST = "198.18.0.97"


def join_sections(*sections):
    return "\r\n".join(sections)


def send_audio(call, start=0.1, end=5):
    """The gateway starts first. Returns the RTP."""
    signaling_count = len(call.packets)
    call.callee.send_rtp(start, end)
    call.caller.send_rtp(start + 0.1, end)
    return call.packets[signaling_count:]


def split_call(call, directory, host=CALLER):
    [dump] = split_nodes(call.packets, {"sbc1": host}, directory).values()
    return dump


@pytest.mark.parametrize("offer, answer", [
    ((NO_VIDEO, PCMU_SECTION), (PCMU_SECTION, NO_VIDEO)),
    ((NO_VIDEO, PCMU_SECTION), (PCMU_SECTION,)),
    ((PCMU_SECTION, NO_VIDEO), (NO_VIDEO, PCMU_SECTION)),
    ((VIDEO, PCMU_SECTION), (PCMU_SECTION, NO_VIDEO)),
    ((NO_AUDIO, PCMU_SECTION), (PCMU_SECTION, NO_AUDIO)),
])
@pytest.mark.parametrize("host", [CALLER, GATEWAY])
def test_sections_are_paired_by_type(tmp_path, offer, answer, host):
    call = SyntheticCall(9, join_sections(*offer), join_sections(*answer))
    media = send_audio(call, 1, 9)

    dump = split_call(call, tmp_path, host)

    assert (dump.count_packets(media), dump.gaps, dump.manifest["findings"]) == (len(media), [], [])


@pytest.mark.parametrize("answer", [(FAX, NO_AUDIO), (FAX,), (NO_AUDIO, FAX)])
def test_fax_on_new_ports_is_paired_by_type(tmp_path, answer):
    call = SyntheticCall(12)
    media = send_audio(call)
    ends = (CALLER, 41000), (GATEWAY, 21000)
    offer = join_sections(NO_AUDIO, FAX).format(41000)
    call.negotiate_media(5, 2, offer, join_sections(*answer).format(21000))
    fax = [(9 + index / 50, encode_udp(*ends[::1 if index % 2 else -1], bytes([0, index, 1, 6, 0, 0])))
           for index in range(100)]
    call.packets += fax

    dump = split_call(call, tmp_path)

    assert (dump.count_packets(media + fax), dump.gaps) == (len(media + fax), [])


def make_receiving_call(offer=PCMU_SECTION, host=CALLER, port=40000):
    """The caller uses `host` and `port` for its media, and only receives."""
    call = SyntheticCall(5, offer, PCMU_SECTION)
    call.caller.host, call.caller.port = host, port
    signaling_count = len(call.packets)
    call.callee.send_rtp(0.1, 5)
    return call, call.packets[signaling_count:]


@pytest.mark.parametrize("offer, port", [
    (join_sections(PCMU_SECTION, f"a=altc:1 IP4 {OTHER_HOST} 42000", f"a=altc:2 IP4 {CALLER} 40000"), 42000),
    (join_sections(PCMU_SECTION, f"a=altc:1 IP4 {OTHER_HOST} 42000/42005"), 42000),
    (join_sections(PCMU_SECTION, f"a=ccap:1 IN IP4 {OTHER_HOST}"), 40000),
    (join_sections(f"a=ccap:1 IN IP4 {OTHER_HOST}", PCMU_SECTION), 40000),
])
def test_media_to_an_alternative_address_is_captured(tmp_path, offer, port):
    call, media = make_receiving_call(offer, OTHER_HOST, port)

    [dump] = split_nodes(call.packets, {"sbc1": CALLER, "media1": OTHER_HOST}, tmp_path).values()

    assert (dump.count_packets(media), dump.gaps) == (len(media), [])


def replace_offer(call, content_type, body):
    """Replaces the first packet of `call`, which is its INVITE."""
    time, packet = call.packets[0]
    headers = packet[28:].split(b"Content-Type")[0]
    headers += f"Content-Type: {content_type}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
    call.packets[0] = time, encode_udp((CALLER, 5060), (GATEWAY, 5060), headers + body)


def test_sdp_after_a_binary_part_without_a_line_break_is_read(tmp_path):
    call, media = make_receiving_call()
    sdp = call.caller.encode_sdp(PCMU_SECTION).encode()
    body = (b"--x\r\nContent-Type: application/isup\r\n\r\n\1\0\x49\0"
            b"--x\r\nContent-Type: application/sdp\r\n\r\n" + sdp + b"\r\n--x--\r\n")
    replace_offer(call, "multipart/mixed;boundary=x", body)

    dump = split_call(call, tmp_path)

    assert (dump.count_packets(media), dump.gaps) == (len(media), [])


def test_external_part_beside_plain_sdp_gives_no_gap(tmp_path):
    call, media = make_receiving_call()
    sdp = call.caller.encode_sdp(PCMU_SECTION).encode()
    body = (b"--x\r\nContent-Type: message/external-body\r\n\r\nContent-Type: image/png\r\n"
            b"--x\r\nContent-Type: application/sdp\r\n\r\n" + sdp + b"\r\n--x--\r\n")
    replace_offer(call, "multipart/mixed;boundary=x", body)

    dump = split_call(call, tmp_path)

    assert (dump.count_packets(media), dump.gaps) == (len(media), [])


@pytest.mark.parametrize("content_type", ["application/pkcs7-mime", "message/external-body"])
def test_offer_in_an_opaque_body_gives_a_gap(tmp_path, content_type):
    call, media = make_receiving_call()
    replace_offer(call, content_type, b"0\x82\1\2" + bytes(200))

    dump = split_call(call, tmp_path)

    assert dump.count_silent_losses("sbc1", media) == 0
    assert {gap["reason"] for gap in dump.gaps} == {"unreadable_sdp"}


def test_stream_to_an_unannounced_port_from_which_the_call_then_sends_is_captured(tmp_path):
    call = SyntheticCall(5)
    call.caller.port = 42000
    media = send_audio(call)

    dump = split_call(call, tmp_path)

    assert (dump.count_packets(media), dump.gaps) == (len(media), [])
