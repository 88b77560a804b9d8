"""Finds the call of each frame that tcpdump recorded, from the frame's content and the endpoints' records.

A media packet belongs to the call whose endpoint sent it, wherever a relay forwards it. Addresses decide only
for the packets that a relay originates.
"""

import collections
import re
from array import array
from dataclasses import dataclass

from tests.carrier import frames
from tests.carrier.frames import ICMP, PROTOCOL_OFFSET, TCP, UDP, UDP_PAYLOAD_OFFSET
from tests.carrier.media import CONSTANT_SSRC, SUFFIX_SIZE
from tests.carrier.tcp_streams import TcpStreams
from tests.carrier.topology import RELAY_SETS, RELAY_TIMEOUT_SECONDS

NO_CALL, UNKNOWN_CALL = -1, -2
POSITION_SIZE = 6
MAX_ANNOUNCEMENT_DELAY_SECONDS = 0.1
RECEIVER_REPORT = 201
G729_ENCODER_DELAY = 80
SIP_FROM_TAG = re.compile(rb"\n(?:From|f): [^\r]*;tag=(\w{12})")
SIP_CALL_ID = re.compile(rb"\n(?:Call-ID|i): ([^\r]+)\r")
NG_FROM_TAG = re.compile(rb"8:from-tag12:(\w{12})")
NG_RELAY_PORT = re.compile(rb"(?:m=\w+ |10:local porti)(\d+)")


def index_keys(records, field_name, key_size):
    calls = {}
    for record in records.values():
        keys = bytes.fromhex(record[field_name])
        calls.update(
            dict.fromkeys(
                (keys[offset:offset + key_size] for offset in range(0, len(keys), key_size)),
                record["index"],
            )
        )
    return calls


class SentPackets:
    """The call of every tag and media packet that an endpoint sent."""

    def __init__(self, records):
        self.calls_by_tag = {
            tag.encode(): index for index, record in records.items() for tag in record["tags"]
        }
        self.calls_by_suffix = index_keys(records, "suffixes", SUFFIX_SIZE)
        self.calls_by_position = index_keys(records, "positions", POSITION_SIZE)
        self.records_by_ssrc = collections.defaultdict(list)
        for record in sorted(records.values(), key=lambda record: record["start_time"]):
            for ssrc in record["ssrcs"]:
                self.records_by_ssrc[ssrc.to_bytes(4)].append(record)

    def find_call_by_position(self, sequence_number, timestamp):
        """A transcoded stream starts at the position of its original, plus the encoder's delay."""
        for delay in 0, G729_ENCODER_DELAY:
            position = sequence_number + ((timestamp - delay) % 2**32).to_bytes(4)
            if position in self.calls_by_position:
                return self.calls_by_position[position]
        return None

    def find_call_by_ssrc(self, ssrc, unix_time):
        return next(
            (
                record["index"]
                for record in reversed(self.records_by_ssrc.get(ssrc, ()))
                if record["start_time"] <= unix_time
            ),
            None,
        )


class RelaySessions:
    """The times at which each call held each relay port, according to the relays' replies."""

    def __init__(self, records, control_replies):
        """`control_replies` has the Unix time, the call, the relay set and the content of each ng reply."""
        self.intervals, self.calls_with_error = collections.defaultdict(list), set()
        start_times, open_ports = {}, collections.defaultdict(set)
        for unix_time, call, relay_set, reply in sorted(control_replies):
            key = call, relay_set
            start_times.setdefault(key, unix_time - 0.05)
            open_ports[key].update(int(port) & ~1 for port in NG_RELAY_PORT.findall(reply))
            if b"6:result5:error" in reply:
                self.calls_with_error.add(call)
            if b"7:created" in reply:
                self.add_intervals(key, open_ports.pop(key), start_times[key], unix_time)
                start_times[key] = unix_time
        for key, ports in open_ports.items():
            self.add_intervals(
                key, ports, start_times[key], records[key[0]]["end_time"] + RELAY_TIMEOUT_SECONDS
            )

    def add_intervals(self, key, ports, start_time, end_time):
        for port in ports:
            self.intervals[key[1], port].append((start_time, end_time, key[0]))

    def find_holders(self, address, unix_time):
        intervals = self.intervals.get((RELAY_SETS.get(address[0]), address[1] & ~1), ())
        return {call for start_time, end_time, call in intervals if start_time <= unix_time <= end_time}


@dataclass
class FileLabels:
    offsets: dict  # The records of each call.
    call_ids: dict  # Of each call.
    calls_by_ssrc: dict
    control_replies: list
    shared_segments: dict  # The bytes of each call in a TCP segment that has several, by its offset.


class FileLabeler:
    def __init__(self, sent_packets):
        self.sent = sent_packets
        self.calls_by_ssrc, self.calls_by_cookie, self.calls_by_datagram = {}, {}, {}
        self.recent_frames, self.searched_ssrcs = collections.deque(maxlen=50), set()
        self.tcp_streams, self.partial_datagrams = TcpStreams(), {}
        self.offsets = collections.defaultdict(list)
        self.call_ids = collections.defaultdict(set)
        self.control_replies, self.shared_segments = [], {}
        self.play_command_time = 0

    def label_file(self, pcap_file):
        calls_by_suffix, calls_by_ssrc, offsets = self.sent.calls_by_suffix, self.calls_by_ssrc, self.offsets
        for offset, unix_time, frame in pcap_file.read_records():
            call = calls_by_suffix.get(frame[-SUFFIX_SIZE:])
            if call is not None:
                # In an RTCP receiver report, these bytes are the SSRC of another sender.
                if frame[43] != RECEIVER_REPORT:
                    calls_by_ssrc[frame[50:54]] = call
                offsets[call].append(offset)
                self.recent_frames.append((frame, call))
            elif frames.has_more_fragments(frame) or frames.is_later_fragment(frame):
                self.add_fragment(offset, unix_time, frame)
            elif (
                frame[PROTOCOL_OFFSET] == TCP
                and frames.get_protocol_name(frame) == "sip"
                and frames.get_tcp_payload(frame)
            ):
                self.tcp_streams.add_segment(offset, frame)
            else:
                offsets[self.find_call(unix_time, frame)].append(offset)
        self.label_tcp_segments()
        self.recent_frames = collections.deque(maxlen=0)
        for offset in offsets.pop(UNKNOWN_CALL, []):
            offsets[self.find_call(pcap_file.get_time(offset), pcap_file.get_frame(offset))].append(offset)
        calls_by_ssrc[CONSTANT_SSRC.to_bytes(4)] = UNKNOWN_CALL
        arrays = {call: array("Q", sorted(call_offsets)) for call, call_offsets in offsets.items()}
        return FileLabels(arrays, self.call_ids, calls_by_ssrc, self.control_replies, self.shared_segments)

    def add_fragment(self, offset, unix_time, frame):
        key = frames.get_datagram_key(frame)
        offsets, datagram = self.partial_datagrams.pop(key, ([], frame[:34]))
        offsets, datagram = [*offsets, offset], datagram + frame[34:]
        if frames.has_more_fragments(frame):
            self.partial_datagrams[key] = offsets, datagram
        else:
            self.offsets[self.find_call(unix_time, datagram)] += offsets

    def find_call(self, unix_time, frame):
        if frame[PROTOCOL_OFFSET] == ICMP:
            quoted = frames.get_quoted_frame(frame)
            if frames.get_protocol_name(quoted) in ("sip", "ng", "fragment"):
                return self.calls_by_datagram.get(frames.get_datagram_key(quoted), UNKNOWN_CALL)
            return self.find_media_call(unix_time, quoted[UDP_PAYLOAD_OFFSET:])
        protocol = frames.get_protocol_name(frame)
        if frame[PROTOCOL_OFFSET] != UDP:
            return NO_CALL
        if protocol not in ("sip", "ng"):
            call = self.find_media_call(unix_time, frame[UDP_PAYLOAD_OFFSET:])
            if protocol == "rtp" and call == UNKNOWN_CALL:
                call = self.find_transcoder_input(unix_time, frame)
            self.recent_frames.append((frame, call))
            return call
        call = self.find_sip_call(frame) if protocol == "sip" else self.find_control_call(unix_time, frame)
        self.calls_by_datagram[frames.get_datagram_key(frame)] = call
        return call

    def find_transcoder_input(self, unix_time, frame):
        """A stream's first packet has the sequence number of its input, even if its timestamp is new."""
        ssrc = frame[50:54]
        if ssrc in self.searched_ssrcs:
            return UNKNOWN_CALL
        if int.from_bytes(ssrc) != CONSTANT_SSRC:
            self.searched_ssrcs.add(ssrc)
        for other, call in reversed(self.recent_frames):
            if (
                other[44:46] == frame[44:46]
                and frames.get_destination(other)[0] == frames.get_source(frame)[0]
                and not self.is_chance_match(unix_time, other)
            ):
                self.calls_by_ssrc[ssrc] = call
                return call
        return UNKNOWN_CALL

    def is_chance_match(self, unix_time, input_frame):
        """True if an announcement is due, and the relay forwards the stream of `input_frame` unchanged."""
        relay_host = frames.get_destination(input_frame)[0]
        # Many calls share CONSTANT_SSRC, so only an equal payload identifies a copy of such a stream.
        key_range = slice(50, None if int.from_bytes(input_frame[50:54]) == CONSTANT_SSRC else 54)
        return unix_time < self.play_command_time + MAX_ANNOUNCEMENT_DELAY_SECONDS and any(
            frame[key_range] == input_frame[key_range] and frames.get_source(frame)[0] == relay_host
            for frame, _ in self.recent_frames
        )

    def find_control_call(self, unix_time, frame):
        cookie, _, message = frame[UDP_PAYLOAD_OFFSET:].partition(b" ")
        relay_set = RELAY_SETS.get(frames.get_source(frame)[0])
        if b"10:play media" in message:
            self.play_command_time = unix_time
        if not relay_set:
            tag = NG_FROM_TAG.search(message)
            self.calls_by_cookie[cookie] = self.sent.calls_by_tag[tag[1]] if tag else NO_CALL
        call = self.calls_by_cookie[cookie]
        if relay_set and call != NO_CALL:
            self.control_replies.append((unix_time, call, relay_set, message))
        return call

    def find_sip_call(self, message):
        call = self.sent.calls_by_tag[SIP_FROM_TAG.search(message)[1]]
        self.call_ids[call].add(SIP_CALL_ID.search(message)[1].decode())
        return call

    def label_tcp_segments(self):
        parts = collections.defaultdict(lambda: collections.defaultdict(bytes))
        for offset, message, part in self.tcp_streams.split_segments():
            parts[offset][self.find_sip_call(message)] += part
        self.shared_segments = {offset: calls for offset, calls in parts.items() if len(calls) > 1}
        for offset, calls in parts.items():
            self.offsets[NO_CALL if len(calls) > 1 else min(calls)].append(offset)

    def find_media_call(self, unix_time, payload):
        if len(payload) < 8 or payload[0] >> 6 != 2:
            return UNKNOWN_CALL
        ssrc = payload[4:8] if 200 <= payload[1] <= 207 else payload[8:12]
        if int.from_bytes(ssrc) == CONSTANT_SSRC:
            return UNKNOWN_CALL
        call = self.sent.find_call_by_position(payload[2:4], int.from_bytes(payload[4:8]))
        if call is not None:
            self.calls_by_ssrc[ssrc] = call
            return call
        call = self.sent.find_call_by_ssrc(ssrc, unix_time)
        return self.calls_by_ssrc.get(ssrc, UNKNOWN_CALL) if call is None else call
