"""A recorded run and its ground truth."""

import collections
import functools
import json
import pickle
from array import array

from tests.carrier import frames
from tests.carrier.capture_files import PcapFile
from tests.carrier.labels import UNKNOWN_CALL, FileLabeler, RelaySessions, SentPackets
from tests.carrier.parallel import map_in_processes

# A sender that continues into its next call belongs to that call from this long after its first SDP answer.
HANDOVER_SECONDS = 0.5
MAX_HANDOVER_SAMPLES = 60 * 8000


def get_media_frame(frame):
    return frames.get_quoted_frame(frame) if frame[frames.PROTOCOL_OFFSET] == frames.ICMP else frame


class Recording:
    """`offsets[call][interface]` are the records of a call in `files[interface]`."""

    def __init__(self, directory):
        if not (directory / "input/topology.json").exists():
            raise FileNotFoundError(f"{directory} is not a finished recording: it has no input/topology.json")
        self.directory = directory
        with (directory / "calls.jsonl").open() as lines:
            self.records = {record["index"]: record for record in map(json.loads, lines)}
        self.files = {
            f"{path.parent.name}/{path.stem}": PcapFile(path)
            for path in sorted(directory.glob("input/*/*.pcap"), key=lambda path: -path.stat().st_size)
        }
        cache_file = directory / "labels.pickle"
        if not cache_file.exists():
            cache_file.write_bytes(
                pickle.dumps(
                    map_in_processes(
                        functools.partial(self.label_file, SentPackets(self.records)), list(self.files)
                    )
                )
            )
        self.offsets, self.call_ids = collections.defaultdict(dict), collections.defaultdict(set)
        self.shared_segments = collections.defaultdict(dict)
        relay_replies, calls_by_ssrc = [], {}
        for interface, labels in pickle.loads(cache_file.read_bytes()):
            for call, offsets in labels.offsets.items():
                self.offsets[call][interface] = offsets
                self.call_ids[call] |= labels.call_ids[call]
            for offset, calls in labels.shared_segments.items():
                for call, own_bytes in calls.items():
                    self.shared_segments[call][interface, offset] = own_bytes
            if interface.startswith("relay"):
                relay_replies += labels.control_replies
                calls_by_ssrc |= labels.calls_by_ssrc
        self.relay_sessions = RelaySessions(self.records, relay_replies)
        self.label_relay_streams(calls_by_ssrc)

    def label_file(self, sent_packets, interface):
        return interface, FileLabeler(sent_packets).label_file(self.files[interface])

    def label_relay_streams(self, calls_by_ssrc):
        """Labels a transcoded stream as in its relay's file, and an announcement by its relay port."""
        unknown = sorted(
            (self.files[interface].get_time(offset), interface, offset)
            for interface, offsets in self.offsets.pop(UNKNOWN_CALL, {}).items()
            for offset in offsets
        )
        for unix_time, interface, offset in unknown:
            frame = get_media_frame(self.files[interface].get_frame(offset))
            call = UNKNOWN_CALL
            if ssrc := {"rtp": frame[50:54], "rtcp": frame[46:50]}.get(frames.get_protocol_name(frame)):
                holders = self.relay_sessions.find_holders(frames.get_source(frame), unix_time)
                call = calls_by_ssrc.setdefault(
                    ssrc, next(filter(self.has_announcement, holders), UNKNOWN_CALL)
                )
            self.offsets[call].setdefault(interface, array("Q")).append(offset)

    def has_announcement(self, call):
        return any(change["kind"] == "announce" for change in self.records[call]["plan"]["changes"])

    def read_frames(self, call):
        """Yields the interface, the offset and the frame of each observation of `call`."""
        for interface, offsets in self.offsets[call].items():
            get_frame = self.files[interface].get_frame
            for offset in offsets:
                yield interface, offset, get_frame(offset)

    def count_observations(self, call):
        return sum(map(len, self.offsets[call].values()))

    def get_handover(self, call):
        """Returns the time range in which a sender of `call` and the previous call may belong to either."""
        record, previous = self.records.get(call), self.records.get(call - 1)
        if not (record and previous and record["plan"]["redial_seconds"]):
            return None
        return previous["end_time"] - 0.01, (record["first_sdp_time"] or float("inf")) + HANDOVER_SECONDS

    def is_in_handover(self, later_call, unix_time, frame):
        handover = self.get_handover(later_call)
        if not (handover and handover[0] <= unix_time <= handover[1]):
            return False
        frame = get_media_frame(frame)
        record, previous = self.records[later_call], self.records[later_call - 1]
        protocol = frames.get_protocol_name(frame)
        if protocol == "rtp":
            # A transcoder changes the SSRC, but not the range of the timestamps.
            distance = (int.from_bytes(frame[46:50]) - record["caller_timestamp"]) % 2**32
            return min(distance, 2**32 - distance) < MAX_HANDOVER_SAMPLES
        return (
            protocol == "udp"
            or protocol == "rtcp"
            and int.from_bytes(frame[46:50]) not in record["callee_ssrcs"] + previous["callee_ssrcs"]
        )

    def is_handed_over(self, call, unix_time, frame):
        return any(self.is_in_handover(later_call, unix_time, frame) for later_call in (call, call + 1))

    def is_optional(self, call, interface, offset):
        """Returns whether this observation of `call` is also part of another call's session."""
        unix_time, frame = self.files[interface].get_time(offset), self.files[interface].get_frame(offset)
        holders = self.relay_sessions.find_holders(frames.get_source(get_media_frame(frame)), unix_time)
        is_forwarded_by_other_call = bool(holders) and call not in holders
        return is_forwarded_by_other_call or self.is_handed_over(call, unix_time, frame)

    def read_tolerated_frames(self, call):
        """Yields, like read_frames, the observations of its sender's other calls that `call` may have."""
        for step in -1, 1:
            other_call, handovers = call + step, []
            while self.get_handover(later_call := max(other_call, other_call - step)):
                handovers.append(later_call)
                for interface, offset, frame in self.read_frames(other_call):
                    unix_time = self.files[interface].get_time(offset)
                    if all(self.is_in_handover(index, unix_time, frame) for index in handovers):
                        yield interface, offset, frame
                other_call += step

    @functools.cache
    def index_frames(self, interface):
        get_frame = self.files[interface].get_frame
        return {
            hash(get_frame(offset)): call
            for call, offsets in self.offsets.items()
            for offset in offsets.get(interface, ())
        }

    def find_owner(self, interface, frame):
        """Returns the call of a frame, NO_CALL, UNKNOWN_CALL, or None if tcpdump did not record it."""
        return self.index_frames(interface).get(hash(frame)) if interface in self.files else None
