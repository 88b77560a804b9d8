"""Predicates that compare a view, which is another representation of a revision, with its pcapng dump."""

import io
import json
import operator
import struct
import wave
from array import array
from collections import defaultdict
from collections.abc import Callable, Iterator

from .frames import RTP_HEADER, SAMPLES_PER_PACKET
from .pcapng import read_dump
from .traffic import SIP_PORT, Observation

PCAP_HEADER_LENGTH = 24
PCAP_PACKET_HEADER = struct.Struct("<IIII")
UDP_SOURCE_PORT_OFFSET = 34
UDP_PAYLOAD_OFFSET = 42
RTP_PAYLOAD_OFFSET = UDP_PAYLOAD_OFFSET + RTP_HEADER.size
# A stream is positioned by its first packet. If the emitter sent that late, the next stream overlaps its end.
MAX_OVERLAPPED_PACKETS = 25


def read_pcap_packets(data: bytes) -> Iterator[tuple[bytes, float]]:
    offset = PCAP_HEADER_LENGTH
    while offset < len(data):
        seconds, microseconds, length, _ = PCAP_PACKET_HEADER.unpack_from(data, offset)
        offset += PCAP_PACKET_HEADER.size + length
        yield data[offset - length:offset], (seconds * 10 ** 6 + microseconds) / 10 ** 6


def has_all_frames(view: bytes, dump: bytes) -> bool:
    return list(read_pcap_packets(view)) == [(frame, time) for (_, _, frame), time in read_dump(dump).packets]


def read_observations(dump: bytes) -> list[Observation]:
    return [observation for observation, _ in read_dump(dump).packets]


def has_first_observations(view: bytes, dump: bytes) -> bool:
    """Equal frames are observations of one transmission, of which one can lack its RTP payload."""
    first_observations: dict[bytes, Observation] = {}
    for observation in read_observations(dump):
        frame = observation[2]
        first_observations.setdefault(frame if is_signaling(frame) else frame[:RTP_PAYLOAD_OFFSET],
                                      observation)
    return read_observations(view) == list(first_observations.values())


def is_signaling(frame: bytes) -> bool:
    return struct.unpack_from("!H", frame, UDP_SOURCE_PORT_OFFSET) == (SIP_PORT,)


def has_only_signaling(view: bytes, dump: bytes) -> bool:
    """Ignores the order, because without media the merge can move a node's times by another amount."""
    return sorted(read_observations(view)) == sorted(
        observation for observation in read_observations(dump) if is_signaling(observation[2]))


def has_all_messages(view: bytes, dump: bytes) -> bool:
    frames = {frame for _, _, frame in read_observations(dump) if is_signaling(frame)}
    return (sorted(message["text"].split() for message in json.loads(view)["messages"])
            == sorted(frame[UDP_PAYLOAD_OFFSET:].decode().split() for frame in frames))


def decode_mu_law(code: int) -> int:
    """Returns the value in table 2 of ITU-T G.711, scaled to 16 bits."""
    segment, step = divmod(127 - code % 128, 16)
    return ((2 * step + 33 << segment) - 33) * (4 if code >= 128 else -4)


def has_all_audio(view: bytes, dump: bytes) -> bool:
    """Each stream that a relay received must be contiguous in its party's channel, the caller's first."""
    with wave.open(io.BytesIO(view)) as file:
        samples, channel_count = array("h", file.readframes(file.getnframes())), file.getnchannels()
    streams = defaultdict(list)
    for point, is_outbound, frame in read_observations(dump):
        payload = frame[RTP_PAYLOAD_OFFSET:]
        if not is_outbound and not is_signaling(frame) and len(payload) == SAMPLES_PER_PACKET:
            ports = struct.unpack_from("!HH", frame, UDP_SOURCE_PORT_OFFSET)
            ssrc = RTP_HEADER.unpack_from(frame, UDP_PAYLOAD_OFFSET)[-1]
            streams[point.split("/")[1], ports, ssrc].append(payload)
    caller_ssrcs = {ssrc for interface, _, ssrc in streams if interface == "access"}
    for (interface, _, ssrc), payloads in streams.items():
        if ssrc in caller_ssrcs and interface != "access":
            continue
        channel = samples[0 if ssrc in caller_ssrcs else channel_count - 1::channel_count]
        expected = array("h", map(decode_mu_law, b"".join(payloads[:-MAX_OVERLAPPED_PACKETS])))
        if expected.tobytes() not in channel.tobytes():
            return False
    return True


VIEW_CHECKS: dict[str, Callable[[bytes, bytes], bool]] = {
    "alias": operator.eq, "pcap": has_all_frames, "deduplicated": has_first_observations,
    "signaling_only": has_only_signaling,
}
# These apply only to a dump without gaps.
COMPLETE_VIEW_CHECKS: dict[str, Callable[[bytes, bytes], bool]] = {
    "messages": has_all_messages, "audio": has_all_audio,
}
