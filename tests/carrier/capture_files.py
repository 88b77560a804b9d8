"""Reads tcpdump's files and callcap's dumps, without the product's code."""

import datetime
import json
import mmap
import struct
from dataclasses import dataclass

from tests.integration.capture_files import PCAP_HEADER_SIZE, read_pcapng

RECORD_HEADER = struct.Struct("<3I4x")
EMPTY_FRAME = bytes(12) + b"\x08\x06" + bytes(46)  # ARP


class PcapFile:
    """A record is identified by its offset in the file."""

    def __init__(self, path):
        with path.open("rb") as file:
            self.content = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)

    def read_records(self):
        """Yields the offset, the Unix time and the frame of each record."""
        content, offset, size = self.content, PCAP_HEADER_SIZE, len(self.content)
        while offset < size:
            seconds, microseconds, frame_size = RECORD_HEADER.unpack_from(content, offset)
            end = offset + 16 + frame_size
            yield offset, seconds + microseconds / 1e6, content[offset + 16:end]
            offset = end

    def get_time(self, offset):
        seconds, microseconds, _ = RECORD_HEADER.unpack_from(self.content, offset)
        return seconds + microseconds / 1e6

    def get_frame(self, offset):
        return self.content[offset + 16:offset + 16 + RECORD_HEADER.unpack_from(self.content, offset)[2]]

    def write_records(self, path, offsets, unix_seconds):
        """Writes the records at `offsets` between empty frames at the two times in `unix_seconds`."""
        first_record, last_record = (
            struct.pack("<4I", seconds, 0, len(EMPTY_FRAME), len(EMPTY_FRAME)) + EMPTY_FRAME
            for seconds in unix_seconds
        )
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(
            self.content[:PCAP_HEADER_SIZE]
            + first_record
            + b"".join(self.content[offset:offset + 16] + self.get_frame(offset) for offset in offsets)
            + last_record
        )


def parse_time(text):
    return datetime.datetime.fromisoformat(text).timestamp()


@dataclass
class Dump:
    manifest: dict
    path: object

    def read_packets(self):
        return read_pcapng(self.path)


def read_dumps(directory):
    return [
        Dump(json.loads(path.read_text()), path.with_suffix(".pcapng"))
        for path in sorted(directory.glob("*.json"))
    ]
