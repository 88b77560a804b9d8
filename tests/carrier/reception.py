"""What a receiver reports in RTCP."""

import struct


class Reception:
    """The RFC 3550 statistics of the latest source."""

    def __init__(self, ssrc, sequence_number):
        self.ssrc, self.first_number, self.highest_number = ssrc, sequence_number, sequence_number
        self.received_count, self.reported_counts = 1, (0, 0)

    def add_packet(self, ssrc, sequence_number):
        """Returns whether the packet continues this source."""
        step = (sequence_number - self.highest_number + 100) % 65536 - 100
        if ssrc != self.ssrc or step > 3000:
            return False
        self.highest_number += max(step, 0)
        self.received_count += 1
        return True

    def format_report_block(self):
        """Returns no bytes if no packet has arrived since the last report."""
        expected_count = self.highest_number - self.first_number + 1
        expected_step = expected_count - self.reported_counts[0]
        received_step = self.received_count - self.reported_counts[1]
        self.reported_counts = expected_count, self.received_count
        if not received_step:
            return b""
        fraction = max(0, expected_step - received_step) * 256 // max(1, expected_step)
        return struct.pack(
            "!6I",
            self.ssrc,
            fraction << 24 | max(0, expected_count - self.received_count),
            self.highest_number,
            0,
            0,
            0,
        )
