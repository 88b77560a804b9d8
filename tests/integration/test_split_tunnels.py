"""Runs `callcap split` on calls that are partly in encrypted tunnels, in TURN or on TCP."""

import random
import struct
from pathlib import Path

import pytest
from capture_files import encode_pcap, read_pcap
from test_real_stack import Recording, find_silent_losses, read_dumps, run_split
from test_split_cases import CASE_DIRECTORY, parse_time_us

TCP, UDP, ESP = 6, 17, 50
PROTOCOL_OFFSET, TRANSPORT_OFFSET, UDP_PAYLOAD_OFFSET = 23, 34, 42


def replace_ip_payload(packet, protocol, payload):
    header = bytearray(packet.frame[:TRANSPORT_OFFSET])
    header[16:22] = struct.pack(">H4x", 20 + len(payload))
    header[PROTOCOL_OFFSET] = protocol
    return packet._replace(frame=bytes(header) + payload)


def replace_udp_payload(packet, payload):
    header = struct.pack(">4H", *get_ports(packet), 8 + len(payload), 0)
    return replace_ip_payload(packet, UDP, header + payload)


def get_ports(packet):
    return struct.unpack_from(">2H", packet.frame, TRANSPORT_OFFSET)


def make_ciphertext(packet):
    return random.Random(packet.time).randbytes(len(packet.frame))


def encrypt_with_esp(packet):
    return replace_ip_payload(packet, ESP, make_ciphertext(packet))


def encrypt_with_wireguard(packet):
    payload = b"\4\0\0\0" + make_ciphertext(packet)
    return replace_ip_payload(packet, UDP, struct.pack(">4H", 51820, 51820, 8 + len(payload), 0) + payload)


def encrypt_with_macsec(packet):
    return packet._replace(frame=packet.frame[:12] + b"\x88\xe5" + make_ciphertext(packet))


def is_udp(packet):
    return packet.frame[12:14] == b"\x08\x00" and packet.frame[PROTOCOL_OFFSET] == UDP


def read_case(case):
    """The first and the last packet belong to no call."""
    [path] = (CASE_DIRECTORY / case).rglob("*.pcap.gz")
    return list(read_pcap(path))


def split_packets(packets, output_directory):
    content = encode_pcap(sorted(packets, key=lambda packet: packet.time))
    assert run_split("-", output_directory, input=content).returncode == 0
    return sorted(read_dumps(output_directory).values(), key=lambda dump: dump.manifest["start"])


def get_frames(packets):
    return {packet.frame for packet in packets}


def assert_gap_covers(dump, reason, packets):
    [gap] = dump.manifest["gaps"]
    assert gap["reason"] == reason
    assert parse_time_us(gap["start"]) <= packets[0].time <= packets[-1].time <= parse_time_us(gap["end"])


@pytest.fixture(scope="module")
def recording():
    return Recording("d1-masked-call-id-x-cid")


@pytest.mark.parametrize("encrypt_packet", [encrypt_with_esp, encrypt_with_wireguard, encrypt_with_macsec])
@pytest.mark.parametrize("directions", [{False}, {True}, {False, True}], ids=str)
@pytest.mark.parametrize("interface", ["relay1/access", "relay1/core", "proxy1/access", "proxy1/core"])
def test_encrypted_hop_is_in_a_gap(interface, directions, encrypt_packet, recording, tmp_path):
    def is_hidden(packet):
        source, destination = packet.frame[26:30], packet.frame[30:34]
        return packet.interface == interface and is_udp(packet) and (source < destination) in directions

    source = recording.write_copy(tmp_path / "input", lambda node, packets: [
        encrypt_packet(packet) if is_hidden(packet) else packet for packet in packets])

    result = run_split(source, tmp_path)

    assert f"{sum(map(is_hidden, recording.packets))} packets are in an encrypted" in result.stderr.decode()
    dumps = read_dumps(tmp_path).values()
    for call, call_ids in recording.call_ids.items():
        [dump] = [dump for dump in dumps if set(call_ids) & set(dump.manifest["call_ids"])]
        assert find_silent_losses(recording, call, dump) == []


def test_unrelated_tunnel_gives_complete_calls_no_gap(recording, tmp_path):
    source = recording.write_copy(tmp_path / "input", lambda node, packets: sorted(
        packets + [encrypt_with_esp(packet) for packet in packets if is_udp(packet)],
        key=lambda packet: packet.time))
    assert run_split(source, tmp_path).returncode == 0
    assert [dump.manifest["gaps"] for dump in read_dumps(tmp_path).values()] == [[]] * len(recording.call_ids)


@pytest.mark.parametrize("prefix", [bytes(5), b"\x02", b"\x40", b"\x48", b"\x6c"])
def test_call_in_a_pseudowire_is_in_the_dump(prefix: bytes, tmp_path: Path) -> None:
    """`prefix` is the optional control word and the first byte of the inner destination address."""
    header = b"\2" * 12 + struct.pack(">HI", 0x8847, 0x11140) + prefix
    packets = [packet._replace(frame=header + packet.frame[1:]) for packet in read_case("rtp-over-tcp")]
    [dump] = split_packets(packets, tmp_path)
    assert (get_frames(dump.packets), dump.manifest["gaps"]) == (get_frames(packets[1:-1]), [])


def test_turn_indications_are_in_a_gap(tmp_path):
    def convert_channel_data(packet):
        payload = packet.frame[UDP_PAYLOAD_OFFSET:]
        if not payload.startswith(b"\x40\x00"):
            return packet
        message_type = 0x16 if get_ports(packet)[1] == 3478 else 0x17
        header = struct.pack(">2HI12xH", message_type, len(payload), 0x2112A442, 0x13)
        return replace_udp_payload(packet, header + payload[2:])

    packets = list(map(convert_channel_data, read_case("turn-channel-data")))
    [dump] = split_packets(packets, tmp_path)
    assert_gap_covers(dump, "undecoded_traffic", packets[9:-1])
    assert dump.manifest["findings"] == []


def test_turn_without_its_allocation_is_in_a_gap(tmp_path):
    packets = read_case("turn-channel-data")
    [dump] = split_packets(packets[:1] + packets[3:], tmp_path)
    assert_gap_covers(dump, "undecoded_traffic", packets[9:-1])


@pytest.mark.parametrize("announced_port", [b"16000", b"00009"])
def test_rtp_over_tcp_is_in_the_dump(announced_port, tmp_path):
    packets = [packet._replace(frame=packet.frame.replace(b"m=audio 16000", b"m=audio " + announced_port))
               for packet in read_case("rtp-over-tcp")]
    [dump] = split_packets(packets, tmp_path)
    assert get_frames(dump.packets) == get_frames(packets[1:-1])
    assert dump.manifest["gaps"] == dump.manifest["findings"] == []


def test_calls_that_share_an_mrcp_port_get_their_own_messages(tmp_path):
    def find_value(prefix):
        frame = next(packet.frame for packet in first if prefix in packet.frame)
        return frame.split(prefix)[1].split(b"\r")[0]

    def convert_to_second_call(packet):
        frame = packet.frame
        for value in find_value(b"Call-ID: "), find_value(b"a=channel:"), find_value(b";tag="):
            frame = frame.replace(value, value[::-1])
        frame = frame.replace(struct.pack(">2H", 16010, 1544), struct.pack(">2H", 16012, 1544))
        frame = frame.replace(struct.pack(">2H", 1544, 16010), struct.pack(">2H", 1544, 16012))
        return packet._replace(time=packet.time + 1000, frame=frame)

    first = [packet for packet in read_case("mrcp-control-channel") if b"/2.0" in packet.frame]
    second = list(map(convert_to_second_call, first))
    dumps = split_packets(first + second, tmp_path)
    assert [get_frames(dump.packets) for dump in dumps] == [get_frames(first), get_frames(second)]


def test_other_protocol_over_tcp_is_in_a_gap(tmp_path):
    packets = [packet._replace(frame=packet.frame.replace(b"MRCP", b"BFCP"))
               for packet in read_case("mrcp-control-channel")]
    [dump] = split_packets(packets, tmp_path)
    segments = [packet for packet in packets if packet.frame[PROTOCOL_OFFSET] == TCP]
    assert_gap_covers(dump, "unsupported_transport", segments)
