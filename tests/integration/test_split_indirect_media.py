"""Runs `callcap split` on TURN, MRCP, MSRP and TLS media, also on another node than the signaling."""

import json
import socket
import struct
from pathlib import Path

import pytest
from capture_files import Packet, encode_pcap, read_pcapng
from labelled_capture import CALLEE, RELAY, SERVER, Dialog, LabelledCapture, format_sdp
from synthetic_call import PCMU_SECTION, START_SECONDS, SyntheticCall, encode_ip, encode_udp
from test_split_cases import parse_time_us, split_manifests

Endpoint = tuple[str, int]
TimedPacket = tuple[float, bytes]

CALLER, GATEWAY, MEDIA_HOST, TURN_HOST = "198.18.0.98", "198.18.0.2", "198.18.0.3", "198.18.3.77"
TURN_SERVER = (TURN_HOST, 3478)
RELAY_CANDIDATE = "a=candidate:1 1 UDP 1 {} 52000 typ relay\r\n"
STUN_COOKIE = 0x2112A442
ALLOCATE_REQUEST, ALLOCATE_SUCCESS = 0x003, 0x103


class Dump:
    def __init__(self, manifest: dict, directory: Path) -> None:
        self.manifest, self.gaps = manifest, manifest["gaps"]
        self.packets = {packet.frame[14:] for packet in read_pcapng(directory / f"{manifest['id']}.pcapng")}

    def count_packets(self, packets: list[TimedPacket]) -> int:
        return sum(packet in self.packets for _, packet in packets)

    def count_silent_losses(self, node: str, packets: list[TimedPacket]) -> int:
        ranges = [(parse_time_us(gap["start"]), parse_time_us(gap["end"]))
                  for gap in self.gaps if gap["node"] == node]
        return sum(not any(start <= get_time_us(time) <= end for start, end in ranges)
                   for time, packet in packets if packet not in self.packets)


def get_time_us(time: float) -> int:
    return round((START_SECONDS + time) * 1e6)


def split_nodes(packets: list[TimedPacket], hosts: dict[str, str], directory: Path) -> dict[str, Dump]:
    """Each node of `hosts` captures the packets of its address. Returns the dumps by Call-ID."""
    for node, host in hosts.items():
        unrelated = encode_udp((host, 9), ("198.18.9.9", 9), bytes(8))
        own = [(time, packet) for time, packet in sorted([*packets, (-10, unrelated), (100, unrelated)])
               if socket.inet_aton(host) in (packet[12:16], packet[16:20])]
        (directory / "input" / node).mkdir(parents=True)
        (directory / "input" / node / "eth0.pcap").write_bytes(
            encode_pcap(Packet("", get_time_us(time), b"\2" * 12 + b"\x08\0" + data) for time, data in own))
    nodes = [{"name": node, "interfaces": [{"name": "eth0", "addresses": [host]}]}
             for node, host in hosts.items()]
    (directory / "input/topology.json").write_text(json.dumps({"nodes": nodes}))
    return {manifest["call_ids"][0]: Dump(manifest, directory)
            for manifest in split_manifests(directory / "input", directory)}


def list_gaps(capture: LabelledCapture, directory: Path) -> list[tuple[str, str]]:
    capture.write_case(directory, allow_gaps=True)
    [manifest] = split_manifests(directory / "input", directory / "calls")
    return [(gap["node"], gap["reason"]) for gap in manifest["gaps"]]


def encode_stun(message_type: int, attributes: bytes = b"", transaction: int = 1) -> bytes:
    return struct.pack("!2HI8xI", message_type, len(attributes), STUN_COOKIE, transaction) + attributes


def allocate_port(time: float, client: Endpoint, port: int) -> list[TimedPacket]:
    address = int.from_bytes(socket.inet_aton(TURN_HOST), "big")
    relayed = struct.pack("!2HxBHI", 0x16, 8, 1, port ^ STUN_COOKIE >> 16, address ^ STUN_COOKIE)
    return [(time, encode_udp(client, TURN_SERVER, encode_stun(ALLOCATE_REQUEST, transaction=port))),
            (time + 0.01, encode_udp(TURN_SERVER, client, encode_stun(ALLOCATE_SUCCESS, relayed, port)))]


def send_channel_data(start: int, end: int, client: Endpoint, ssrc: int) -> list[TimedPacket]:
    packets = []
    for index in range(start * 50 + 1, end * 50):
        for offset, ends in enumerate([(client, TURN_SERVER), (TURN_SERVER, client)]):
            rtp = struct.pack("!BBHII", 0x80, 0, index, index * 160, 2 * ssrc + offset) + bytes(160)
            header = struct.pack("!2H", 0x4000 + ssrc, len(rtp))
            packets.append((index / 50, encode_udp(*ends, header + rtp)))
    return packets


def make_relayed_call(call_id: str, port: int, relayed_port: int, duration: int = 5) -> list[TimedPacket]:
    answer = f"m=audio {relayed_port} RTP/AVP 0\r\nc=IN IP4 {TURN_HOST}"
    return SyntheticCall(duration, answer=answer, call_id=call_id, from_tag=call_id, port=port).packets


def send_segments(sender: Endpoint, receiver: Endpoint, messages: dict[float, str]) -> list[TimedPacket]:
    packets, position = [], 1000
    for time, message in messages.items():
        header = struct.pack("!2HI4xBBH4x", sender[1], receiver[1], position, 0x50, 0x18, 65535)
        packets.append((time, encode_ip(sender[0], receiver[0], 6, header + message.encode())))
        position += len(message)
    return packets


def test_calls_that_share_a_turn_allocation_get_no_foreign_media(tmp_path: Path) -> None:
    client = (GATEWAY, 16010)
    media = {"a": send_channel_data(0, 2, client, 1), "b": send_channel_data(2, 5, client, 2)}
    packets = allocate_port(-1, client, 52000) + make_relayed_call("a", 20000, 52000)
    packets += media["a"] + media["b"]

    dump = split_nodes(packets, {"gw1": GATEWAY}, tmp_path)["a"]

    assert dump.count_packets(media["b"]) == dump.count_silent_losses("gw1", media["a"]) == 0


def test_allocation_of_next_call_is_not_in_the_dump(tmp_path: Path) -> None:
    client = (GATEWAY, 16010)
    next_allocation = allocate_port(5.2, client, 52002)
    packets = allocate_port(-1, client, 52000) + make_relayed_call("a", 20000, 52000) + next_allocation
    dump = split_nodes(packets + send_channel_data(0, 5, client, 1), {"gw1": GATEWAY}, tmp_path)["a"]
    assert dump.count_packets(next_allocation) == 0


@pytest.mark.parametrize("allocation_time", [-1, 0.005, None])
@pytest.mark.parametrize(("node", "client_host"),
                         [("gw1", GATEWAY), ("media1", MEDIA_HOST), ("turn1", CALLER)])
def test_turn_media_is_in_a_gap_of_its_node(node: str, client_host: str, allocation_time: float | None,
                                            tmp_path: Path) -> None:
    client = (client_host, 16010)
    media = send_channel_data(0, 5, client, 1)
    packets = make_relayed_call("a", 20000, 52000) + media
    if allocation_time:
        packets += allocate_port(allocation_time, client, 52000)
    hosts = {"gw1": GATEWAY, node: TURN_HOST if node == "turn1" else client_host}
    assert split_nodes(packets, hosts, tmp_path)["a"].count_silent_losses(node, media) == 0


@pytest.mark.parametrize("is_used", [True, False])
@pytest.mark.parametrize("protocol", ["tls", "dtls"])
def test_encrypted_turn_gives_a_gap_if_it_has_media(protocol: str, is_used: bool, tmp_path: Path) -> None:
    client, server = (GATEWAY, 16010), (TURN_HOST, 5349)
    records = []
    for index in range(1, 250, 1 if is_used else 100):
        segment = struct.pack("!2HI4xBBH4x", client[1], server[1], 205 * index, 0x50, 0x18, 65535)
        tls = encode_ip(GATEWAY, TURN_HOST, 6, segment + b"\x17\3\3\0\xc8" + b"\xff" * 200)
        dtls = encode_udp(client, server, struct.pack("!B2H2xIH", 23, 0xFEFD, 1, index, 200) + b"\xff" * 200)
        records.append((index / 50, tls if protocol == "tls" else dtls))
    dump = split_nodes(make_relayed_call("a", 20000, 52000) + records, {"gw1": GATEWAY}, tmp_path)["a"]
    assert dump.count_silent_losses("gw1", records) == (0 if is_used else len(records))


@pytest.mark.parametrize("is_used", [True, False])
def test_turn_server_without_its_client_side_has_a_gap(is_used: bool, tmp_path: Path) -> None:
    """The client uses TLS on port 443, which is not captured."""
    capture = LabelledCapture()
    dialog = Dialog(capture, "a", CALLEE, SERVER, offer_lines=RELAY_CANDIDATE.format(RELAY))
    dialog.send_invite(0, (CALLEE, 4000))
    dialog.send_answer(1, (SERVER, 6000))
    capture.send_audio("a", 1.1, 5, (RELAY, 52000) if is_used else (CALLEE, 4000), (SERVER, 6000))
    capture.send_udp("", 0, (CALLEE, 9), (RELAY, 9), bytes(8))
    dialog.send_bye(5)
    assert list_gaps(capture, tmp_path) == [("relay", "undecoded_traffic")] * is_used


def test_unused_turn_candidate_on_a_media_server_gives_no_gap(tmp_path: Path) -> None:
    capture = LabelledCapture()
    dialog = Dialog(capture, "a", CALLEE, SERVER, offer_lines=RELAY_CANDIDATE.format(RELAY))
    dialog.send_invite(0, (CALLEE, 4000))
    dialog.send_answer(1, (RELAY, 6000))
    capture.send_audio("a", 1.1, 5, (CALLEE, 4000), (RELAY, 6000))
    dialog.send_bye(5)
    assert list_gaps(capture, tmp_path) == []


@pytest.mark.parametrize("is_used", [True, False])
def test_turn_client_without_media_has_a_gap(is_used: bool, tmp_path: Path) -> None:
    capture = LabelledCapture()
    dialog = Dialog(capture, "a", SERVER, CALLEE, offer_lines=RELAY_CANDIDATE.format(TURN_HOST))
    dialog.send_invite(0, (SERVER, 6000))
    dialog.send_answer(1, (CALLEE, 4000))
    if not is_used:
        capture.send_audio("a", 1.1, 5, (SERVER, 6000), (CALLEE, 4000))
    dialog.send_bye(5)
    assert list_gaps(capture, tmp_path) == [("server", "undecoded_traffic")] * is_used


def test_port_that_only_relay_control_names_is_in_the_dump(tmp_path: Path) -> None:
    capture, path = LabelledCapture(), ((CALLEE, 4000), (RELAY, 6000), (RELAY, 6002), (SERVER, 5000))
    dialog = Dialog(capture, "a", CALLEE, SERVER)
    names = {"call-id": dialog.call_id, "from-tag": dialog.from_tag}
    dialog.send_invite(0, path[0])
    capture.send_ng("a", 0.01, {"command": "offer", "sdp": format_sdp(path[0])} | names, path[2])
    names["to-tag"] = dialog.to_tag
    capture.send_ng("a", 1, {"command": "answer", "sdp": format_sdp(path[3])} | names, path[1])
    dialog.send_answer(1.01, path[1])
    capture.send_audio("a", 1.1, 5, *path)
    outgoing = Dialog(capture, "a", SERVER, CALLER, invite_headers=f"X-CID: {dialog.call_id}\r\n")
    for status in 0, 486:
        outgoing.send_message(4 + status / 1000, "INVITE", status)
    dialog.send_bye(5)
    capture.assert_dumps(tmp_path)


def test_missed_allocation_beside_a_captured_one_is_in_a_gap(tmp_path: Path) -> None:
    first, second = (GATEWAY, 16010), (GATEWAY, 16012)
    media = send_channel_data(0, 5, second, 2)
    packets = allocate_port(-1, first, 52000) + send_channel_data(0, 5, first, 1) + media
    packets += make_relayed_call("a", 20000, 52000) + make_relayed_call("b", 20002, 52002)
    dump = split_nodes(packets, {"gw1": GATEWAY, "turn1": TURN_HOST}, tmp_path)["b"]
    assert dump.count_silent_losses("gw1", media) == dump.count_silent_losses("turn1", media) == 0


def test_unused_allocation_gives_no_gap(tmp_path: Path) -> None:
    used, unused = (GATEWAY, 16010), (GATEWAY, 16012)
    packets = allocate_port(-1, used, 52000) + allocate_port(-1, unused, 52002)
    candidate = f"a=candidate:1 1 UDP 1 {TURN_HOST} 52002 typ relay"
    call = SyntheticCall(5, answer=f"{PCMU_SECTION}\r\n{candidate}", call_id="a")
    call.caller.send_rtp(0, 5)
    call.callee.send_rtp(0, 5)
    packets += call.packets + send_channel_data(0, 5, used, 1)
    assert split_nodes(packets, {"gw1": GATEWAY}, tmp_path)["a"].gaps == []


def test_datagrams_that_only_resemble_channel_data_give_no_gap(tmp_path: Path) -> None:
    call = SyntheticCall(5, call_id="a")
    call.caller.send_rtp(0, 5)
    call.callee.send_rtp(0, 5)
    for second in range(5):
        payload = struct.pack("!2HB", 0x4000 + second, 172, 0x80) + bytes([second] * 171)
        call.packets.append((second, encode_udp(("198.18.7.7", 50000), (GATEWAY, 9000), payload)))
    assert split_nodes(call.packets, {"gw1": GATEWAY}, tmp_path)["a"].gaps == []


def test_further_port_of_a_section_is_in_the_dump(tmp_path: Path) -> None:
    call = SyntheticCall(5, "m=video {}/2 RTP/AVP 31")
    for _ in range(2):
        for party in call.caller, call.callee:
            party.send_rtp(0, 5)
        for party in call.caller, call.callee:
            party.port, party.ssrc = party.port + 2, party.ssrc + 2
    [dump] = split_nodes(call.packets, {"gw1": GATEWAY}, tmp_path).values()
    assert (dump.count_packets(call.packets), dump.gaps) == (len(call.packets), [])


def delay_in_hep(packets: list[TimedPacket], delay: float) -> list[TimedPacket]:
    def encode_hep(time: float, packet: bytes) -> bytes:
        seconds, microseconds = (struct.pack("!I", value) for value in divmod(get_time_us(time), 10**6))
        chunks = {3: packet[12:16], 4: packet[16:20], 7: packet[20:22], 8: packet[22:24], 9: seconds,
                  10: microseconds, 15: packet[28:]}
        body = b"".join(struct.pack("!3H", 0, kind, 6 + len(value)) + value for kind, value in chunks.items())
        return b"HEP3" + struct.pack("!H", 6 + len(body)) + body

    return [(time + delay, encode_udp((GATEWAY, 9000), ("198.18.9.9", 9060), encode_hep(time, packet)))
            for time, packet in packets]


@pytest.mark.parametrize("delay", [3, 20, 40])
@pytest.mark.parametrize(("node", "host"), [("gw1", GATEWAY), ("media1", MEDIA_HOST)])
@pytest.mark.parametrize("protocol", ["mrcp", "turn"])
def test_media_before_a_late_hep_copy_is_not_lost_silently(protocol: str, node: str, host: str, delay: int,
                                                           tmp_path: Path) -> None:
    if protocol == "turn":
        signaling = make_relayed_call("a", 20000, 52000, duration=1)
        media, allocation = send_channel_data(0, 1, (host, 16010), 1), allocate_port(-1, (host, 16010), 52000)
    else:
        answer = f"m=application 1544 TCP/MRCPv2 1\r\nc=IN IP4 {host}\r\na=channel:a@speechsynth"
        signaling = SyntheticCall(1, "m=application 9 TCP/MRCPv2 1", answer, "a").packets
        message = "MRCP/2.0 57 STOP 1\r\nChannel-Identifier: a@speechsynth\r\n\r\n"
        media, allocation = send_segments((CALLER, 40000), (host, 1544), {0.5: message}), []
    packets = delay_in_hep(signaling, delay) + media + allocation
    dump = split_nodes(packets, {"gw1": GATEWAY, node: host}, tmp_path)["a"]
    assert dump.count_silent_losses(node, media) == 0


def test_mrcp_on_another_node_is_in_its_dump(tmp_path: Path) -> None:
    packets, messages = [], {}
    for index, name in enumerate("ab"):
        offer = "m=application 9 TCP/MRCPv2 1"
        answer = f"m=application 1544 TCP/MRCPv2 1\r\nc=IN IP4 {MEDIA_HOST}\r\na=channel:{name}@speechsynth"
        packets += SyntheticCall(5, offer, answer, name, name, port=20000 + 2 * index).packets
        message = f"MRCP/2.0 57 STOP 1\r\nChannel-Identifier: {name}@speechsynth\r\n\r\n"
        messages |= {time + index / 100: message for time in (0.02, 1.5, 4.9)}
    segments = send_segments((CALLER, 40000), (MEDIA_HOST, 1544), dict(sorted(messages.items())))

    dumps = split_nodes(packets + segments, {"gw1": GATEWAY, "media1": MEDIA_HOST}, tmp_path)

    for dump, own in (dumps["a"], segments[::2]), (dumps["b"], segments[1::2]):
        assert (dump.count_packets(own), dump.count_packets(segments), dump.gaps) == (3, 3, [])


@pytest.mark.parametrize(("time", "start_line", "to_path", "from_path"), [
    pytest.param(1, "SEND", "msrp://GW.example:2855/callee;tcp", "msrp://a.example:9/caller;tcp", id="case"),
    pytest.param(1, "200 OK", "msrp://relay.example/r;tcp", "msrp://gw.example:2855/callee;tcp", id="relay"),
    pytest.param(-0.1, "SEND", "msrp://gw.example:2855/callee;tcp", "msrp://a.example:9/caller;tcp",
                 id="early"),
])
def test_msrp_message_is_in_the_dump(time: float, start_line: str, to_path: str, from_path: str,
                                     tmp_path: Path) -> None:
    call = SyntheticCall(5, "m=message 9 TCP/MSRP *\r\na=path:msrp://a.example:9/caller;tcp",
                         "m=message 2855 TCP/MSRP *\r\na=path:msrp://gw.example:2855/callee;tcp")
    message = f"MSRP t123 {start_line}\r\nTo-Path: {to_path}\r\nFrom-Path: {from_path}\r\n-------t123$\r\n"
    segments = send_segments((CALLER, 40000), (GATEWAY, 2855), {time: message})
    [dump] = split_nodes(call.packets + segments, {"gw1": GATEWAY}, tmp_path).values()
    assert (dump.count_packets(segments), dump.gaps) == (1, [])


@pytest.mark.parametrize("transport", ["TCP/TLS/MSRP *", "TCP/TLS/RTP/SAVP 0", "TCP/RTP/AVP 0"])
def test_stream_media_on_another_node_is_not_lost_silently(transport: str, tmp_path: Path) -> None:
    call = SyntheticCall(5, f"{PCMU_SECTION}\r\nm=audio 9 {transport}",
                         f"{PCMU_SECTION}\r\nm=audio 2855 {transport}\r\nc=IN IP4 {MEDIA_HOST}")
    segments = send_segments((CALLER, 40000), (MEDIA_HOST, 2855),
                             {index / 10: "data" for index in range(1, 50)})
    [dump] = split_nodes(call.packets + segments, {"gw1": GATEWAY, "media1": MEDIA_HOST}, tmp_path).values()
    assert dump.count_silent_losses("media1", segments) == 0
