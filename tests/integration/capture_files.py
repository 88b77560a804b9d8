"""Reads and writes pcap and pcapng files, independently of the product."""

import gzip
import socket
import struct
from collections import defaultdict, namedtuple

PCAP_HEADER_SIZE = 24

Packet = namedtuple("Packet", "interface time frame")


def read_content(path):
    content = path.read_bytes()
    return gzip.decompress(content) if path.suffix == ".gz" else content


def read_pcap(path):
    content = read_content(path)
    fraction_divisor = {0xA1B2C3D4: 1, 0xA1B23C4D: 1000}[int.from_bytes(content[:4], "little")]
    interface = f"{path.parent.name}/{path.name.removesuffix('.gz').removesuffix('.pcap')}"
    offset = PCAP_HEADER_SIZE
    while offset < len(content):
        seconds, fraction, size, _ = struct.unpack_from("<4I", content, offset)
        offset += 16 + size
        time = seconds * 10**6 + fraction // fraction_divisor
        yield Packet(interface, time, content[offset - size:offset])


def encode_pcap(packets):
    records = [struct.pack("<4I", *divmod(time, 10**6), len(frame), len(frame)) + frame
               for _, time, frame in packets]
    return struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 262144, 1) + b"".join(records)


def is_in_frames(text, frames, max_part_count=4):
    """True if one of `frames` has `text`, or if frames end with its first parts and one has the rest."""
    if any(text in frame for frame in frames):
        return True
    sizes = (size for size in range(len(text) - 1, 0, -1) if max_part_count > 1
             and any(frame.endswith(text[:size]) for frame in frames))
    size = next(sizes, None)
    return size is not None and is_in_frames(text[size:], frames, max_part_count - 1)


def read_pcapng(path):
    """Omits each packet that is derived from a HEP copy, as packet_count does, and asserts its origin.

    A peer's file lacks the HEP packets, so its derived packets are returned like any other.
    """
    frames_by_node = defaultdict(list)
    for packet in read_all_pcapng_packets(path):
        node, _, name = packet.interface.partition("/")
        if name != "derived-hep":
            frames_by_node[node].append(packet.frame)
            yield packet
        else:
            ip_size, protocol = (20, packet.frame[9]) if packet.frame[0] >> 4 == 4 else (40, packet.frame[6])
            text = packet.frame[ip_size + (20 if protocol == socket.IPPROTO_TCP else 8):]
            assert is_in_frames(text, frames_by_node[node]), f"{path} has no HEP packet with {text}"


def read_all_pcapng_packets(path):
    content = read_content(path)
    interfaces = []
    offset = 0
    while offset < len(content):
        block_type, block_size = struct.unpack_from("<2I", content, offset)
        if block_type == 1:
            option, name_size = struct.unpack_from("<2H", content, offset + 16)
            assert option == 2
            interfaces.append(content[offset + 20:offset + 20 + name_size].decode())
        elif block_type == 6:
            index, high, low, size = struct.unpack_from("<4I", content, offset + 8)
            yield Packet(interfaces[index], high << 32 | low, content[offset + 28:offset + 28 + size])
        offset += block_size
