"""A strict reader for little-endian pcapng files with one section."""

import socket
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field

from .frames import UdpFramer
from .traffic import SIP_PORT, Observation

SECTION_HEADER, INTERFACE_DESCRIPTION, ENHANCED_PACKET = 0x0A0D0D0A, 1, 6
BYTE_ORDER_MAGIC = struct.pack("<I", 0x1A2B3C4D)
COMMENT, INTERFACE_NAME, PACKET_FLAGS, TIMESTAMP_RESOLUTION = 1, 2, 2, 9
IS_OUTBOUND_BY_FLAGS = {1: False, 2: True}


@dataclass
class Dump:
    """`packets` has each observation with its Unix time, in file order."""

    comment: str = ""
    packets: list[tuple[Observation, float]] = field(default_factory=list)


def read_options(data: bytes) -> dict[int, bytes]:
    options: dict[int, bytes] = {}
    offset = 0
    while offset < len(data):
        code, length = struct.unpack_from("<HH", data, offset)
        options[code] = options.get(code, b"") + data[offset + 4:offset + 4 + length]
        offset += 4 + length + -length % 4
    return options


def read_blocks(data: bytes) -> Iterator[tuple[int, bytes]]:
    offset = 0
    while offset < len(data):
        block_type, length = struct.unpack_from("<II", data, offset)
        end = offset + length
        if length < 12 or length % 4 or data[end - 4:end] != data[offset + 4:offset + 8]:
            raise ValueError(f"block at offset {offset} has invalid length {length}")
        yield block_type, data[offset + 8:end - 4]
        offset = end


def convert_decrypted_message(observation: Observation) -> Observation:
    """Returns a packet of `derived-tls` as the UDP frame that stands for it in the ground truth."""
    point, is_outbound, packet = observation
    if not point.endswith("/derived-tls"):
        return observation
    framer = UdpFramer(*((socket.inet_ntoa(packet[offset:offset + 4]), SIP_PORT) for offset in (12, 16)))
    return point.replace("derived-tls", "access"), is_outbound, framer.build_frame(0, packet[40:])


def read_dump(data: bytes) -> Dump:
    """Raises ValueError if `data` is malformed, or lacks an interface name or a direction."""
    if data[8:12] != BYTE_ORDER_MAGIC:
        raise ValueError("the file does not start with a little-endian section header")
    dump = Dump()
    interfaces: list[tuple[str, int]] = []
    try:
        for block_type, body in read_blocks(data):
            if block_type == ENHANCED_PACKET:
                interface_index, high, low, length = struct.unpack_from("<IIII", body)
                name, ticks_per_second = interfaces[interface_index]
                flags = read_options(body[20 + length + -length % 4:])[PACKET_FLAGS]
                observation = name, IS_OUTBOUND_BY_FLAGS[flags[0] & 3], body[20:20 + length]
                dump.packets.append((convert_decrypted_message(observation),
                                     (high << 32 | low) / ticks_per_second))
            elif block_type == INTERFACE_DESCRIPTION:
                options = read_options(body[8:])
                exponent = options.get(TIMESTAMP_RESOLUTION, b"\x06")[0]
                interfaces.append((options[INTERFACE_NAME].decode(), 10 ** exponent))
            elif block_type == SECTION_HEADER:
                dump.comment = read_options(body[16:]).get(COMMENT, b"").decode()
    except (LookupError, struct.error) as error:
        raise ValueError(f"malformed block after packet {len(dump.packets)}: {error!r}") from error
    return dump
