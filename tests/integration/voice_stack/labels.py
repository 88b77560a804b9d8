"""Assigns tcpdump's frames to calls by content alone: Call-IDs, ng cookies and audio samples."""

from collections import Counter, defaultdict

from capture_files import read_pcap, read_pcapng
from voice_stack.sipp import AUDIO_SIZE, RTP_PAYLOAD_SIZE, SCENARIO_DIRECTORY, generate_audio

ETHERNET_HEADER_SIZE = 14
ICMP, UDP = 1, 17
# The size of an IPv4 header without options and a UDP or ICMP header.
PAYLOAD_OFFSET = 28
NG_PORT = (2223).to_bytes(2, "big")


class Labeler:
    def __init__(self, call_ids):
        self.call_ids = call_ids
        self.calls_by_cookie, self.calls_by_datagram, self.calls_by_audio = {}, {}, {}
        for call_id in call_ids:
            for scenario in SCENARIO_DIRECTORY.glob("*.xml"):
                audio = generate_audio(call_id, scenario.stem)
                for offset in range(0, AUDIO_SIZE, RTP_PAYLOAD_SIZE):
                    self.calls_by_audio[audio[offset:offset + RTP_PAYLOAD_SIZE]] = call_id

    def find_call(self, packet):
        """Returns the Call-ID of an IPv4 packet, or None. Call it in capture order."""
        protocol, payload = packet[9], packet[PAYLOAD_OFFSET:]
        if protocol == ICMP:
            return self.calls_by_datagram.get(get_datagram_key(payload))
        if int.from_bytes(packet[6:8], "big") & 0x1FFF:
            return self.calls_by_datagram[get_datagram_key(packet)]
        call_id = next((text for text in self.call_ids if text.encode() in payload), None)
        if protocol == UDP and NG_PORT in (packet[20:22], packet[22:24]):
            call_id = self.calls_by_cookie.setdefault(payload.split()[0], call_id)
        call_id = call_id or self.calls_by_audio.get(payload[-RTP_PAYLOAD_SIZE:])
        self.calls_by_datagram[get_datagram_key(packet)] = call_id
        return call_id


def get_datagram_key(packet):
    """Returns the IP ID, protocol and addresses."""
    return packet[4:6], packet[9], packet[12:20]


def label_frames(directory, call_ids):
    """Returns for each Call-ID a Counter of (interface, frame), from <directory>/<node>/<interface>.pcap."""
    labeler, frames = Labeler(call_ids), defaultdict(Counter)
    for path in directory.glob("*/*.pcap"):
        for interface, _, frame in read_pcap(path):
            frames[labeler.find_call(frame[ETHERNET_HEADER_SIZE:])][interface, frame] += 1
    return frames


def assert_dump_has_frames(dump_file, expected):
    actual = Counter((interface, frame) for interface, _, frame in read_pcapng(dump_file))
    differences = [f"{frames.total()} {kind} frames, such as {list(frames)[:3]}"
                   for kind, frames in (("missing", expected - actual), ("foreign", actual - expected))
                   if frames]
    assert expected and not differences, f"{expected.total()} expected frames; {differences}"
