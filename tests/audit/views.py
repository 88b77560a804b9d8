"""Predicates that compare a view, which is another representation of a revision, with its pcapng dump."""

import operator
import struct
from collections.abc import Callable, Iterator

from .pcapng import read_dump
from .traffic import SIP_PORT, Observation

PCAP_HEADER_LENGTH = 24
PCAP_PACKET_HEADER = struct.Struct("<IIII")
UDP_SOURCE_PORT_OFFSET = 34


def read_pcap_frames(data: bytes) -> Iterator[bytes]:
    offset = PCAP_HEADER_LENGTH
    while offset < len(data):
        _, _, length, _ = PCAP_PACKET_HEADER.unpack_from(data, offset)
        offset += PCAP_PACKET_HEADER.size + length
        yield data[offset - length:offset]


def has_all_frames(view: bytes, dump: bytes) -> bool:
    return list(read_pcap_frames(view)) == [frame for (_, _, frame), _ in read_dump(dump).packets]


def read_observations(dump: bytes) -> list[Observation]:
    return [observation for observation, _ in read_dump(dump).packets]


def has_first_observations(view: bytes, dump: bytes) -> bool:
    """The traffic has no retransmissions, so equal frames are observations of one transmission."""
    first_observations: dict[bytes, Observation] = {}
    for observation in read_observations(dump):
        first_observations.setdefault(observation[2], observation)
    return read_observations(view) == list(first_observations.values())


def has_only_signaling(view: bytes, dump: bytes) -> bool:
    """Ignores the order, because without media the merge can move a node's times by another amount."""
    return sorted(read_observations(view)) == sorted(
        observation for observation in read_observations(dump)
        if struct.unpack_from("!H", observation[2], UDP_SOURCE_PORT_OFFSET) == (SIP_PORT,))


VIEW_CHECKS: dict[str, Callable[[bytes, bytes], bool]] = {
    "alias": operator.eq, "pcap": has_all_frames, "deduplicated": has_first_observations,
    "signaling_only": has_only_signaling,
}
