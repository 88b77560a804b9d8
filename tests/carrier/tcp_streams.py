"""Reassembles the SIP messages of TCP connections."""

import bisect
import collections

from tests.carrier import frames
from tests.carrier.sip import find_message_end


def join_segments(segments):
    """Returns the stream, and each record's start in it. A reproducer omits other calls' segments."""
    stream, starts, omitted_size = bytearray(), {}, 0
    for position, offset, payload in sorted(
        ((number - segments[0][1]) % 2**32, offset, payload) for offset, number, payload in segments
    ):
        omitted_size = max(omitted_size, position - len(stream))
        start = starts[offset] = position - omitted_size
        stream[start:start + len(payload)] = payload
    return bytes(stream), starts


class TcpStreams:
    def __init__(self):
        # The record offset, the sequence number and the payload of each segment, by direction.
        self.segments = collections.defaultdict(list)

    def add_segment(self, offset, frame):
        direction = frames.get_source(frame), frames.get_destination(frame)
        self.segments[direction].append((offset, int.from_bytes(frame[38:42]), frames.get_tcp_payload(frame)))

    def split_segments(self):
        """Yields a segment's record offset, a message that it has a part of, and that part."""
        for segments in self.segments.values():
            content, starts = join_segments(segments)
            boundaries = [0]
            while end := find_message_end(content, boundaries[-1]):
                boundaries.append(end)
            for offset, _, payload in segments:
                start, end = starts[offset], starts[offset] + len(payload)
                for index in range(
                    bisect.bisect_right(boundaries, start) - 1, bisect.bisect_left(boundaries, end)
                ):
                    message_start, message_end = boundaries[index:index + 2]
                    part = content[max(start, message_start):min(end, message_end)]
                    yield offset, content[message_start:message_end], part
