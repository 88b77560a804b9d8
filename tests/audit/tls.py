"""Encrypts SIP messages, and builds the TCP segments of their connections."""

import contextlib
import itertools
import socket
import ssl
import struct
import subprocess
from pathlib import Path

from .frames import ETHERNET_HEADER, Endpoint
from .plan import Plan

STATE_KEEPING_KINDS = ("kill", "pause", "partition", "one_way_partition", "slow_disk", "clock_step",
                       "overload")
MAX_SEGMENT_LENGTH = 500
SYN, ACK = 0x02, 0x10

# Whether the server sends the frame, and its bytes.
DirectedFrame = tuple[bool, bytes]


def get_key_log(record_directory: Path, node: str) -> Path:
    return record_directory / f"tls-keys-{node}"


def create_certificate(record_directory: Path) -> None:
    path = record_directory / "sip-server.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=proxy",
                    "-keyout", path, "-out", path], check=True, capture_output=True)


class TlsConnection:
    """Both ends of a connection. Each list has the client's item first."""

    def __init__(self, endpoints: tuple[Endpoint, Endpoint], contexts: list[ssl.SSLContext]) -> None:
        self._endpoints = endpoints
        self._sequence_numbers = [1 << 20, 1 << 30]
        self._buffers = [ssl.MemoryBIO(), ssl.MemoryBIO()]
        self._ends = [contexts[is_server].wrap_bio(
            self._buffers[not is_server], self._buffers[is_server], is_server) for is_server in (False, True)]

    def _build_segment(self, is_server: bool, flags: int, payload: bytes = b"") -> DirectedFrame:
        source, destination = self._endpoints[is_server], self._endpoints[not is_server]
        addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
        length = 40 + len(payload)
        checksum = -(0x4500 + length + 0x4000 + 0x4006 + int.from_bytes(addresses, "big")) % 0xFFFF
        headers = struct.pack(
            "!6H8sHHIIBBHI", 0x4500, length, 0, 0x4000, 0x4006, checksum, addresses,
            source[1], destination[1],
            self._sequence_numbers[is_server], self._sequence_numbers[not is_server] if flags & ACK else 0,
            0x50, flags, 65535, 0)
        self._sequence_numbers[is_server] += len(payload) + bool(flags & SYN)
        return is_server, ETHERNET_HEADER + headers + payload

    def _build_pending_segments(self, is_server: bool) -> list[DirectedFrame]:
        """Leaves the records in the buffer, from which the other end reads them."""
        records = self._buffers[is_server].read()
        self._buffers[is_server].write(records)
        segments = [self._build_segment(is_server, ACK, records[offset:offset + MAX_SEGMENT_LENGTH])
                    for offset in range(0, len(records), MAX_SEGMENT_LENGTH)]
        return [*segments, self._build_segment(not is_server, ACK)]

    def _receive_records(self, is_server: bool) -> None:
        with contextlib.suppress(ssl.SSLWantReadError):
            self._ends[is_server].read(1 << 16)

    def build_handshake(self) -> list[DirectedFrame]:
        frames = [self._build_segment(False, SYN), self._build_segment(True, SYN | ACK)]
        for is_server in (False, True, False, True, False):
            self._receive_records(is_server)
            frames += self._build_pending_segments(is_server)
        return frames

    def build_message(self, is_server: bool, message: bytes) -> list[DirectedFrame]:
        self._ends[is_server].write(message)
        frames = self._build_pending_segments(is_server)
        self._receive_records(not is_server)
        return frames


class TlsEncoder:
    """The connections of one proxy, which alternate between TLS 1.3 and 1.2.

    Without the preload library, a node that misses a handshake of TLS 1.2 cannot decrypt its connection.
    So a proxy that loses its rings or its disk has only TLS 1.3.
    """

    def __init__(self, plan: Plan, record_directory: Path, node: str) -> None:
        keeps_state = all(fault.kind in STATE_KEEPING_KINDS for fault in plan.faults if fault.node == node)
        self._versions = itertools.cycle([ssl.TLSVersion.TLSv1_3] + [ssl.TLSVersion.TLSv1_2] * keeps_state)
        self._directory = record_directory
        self._node = node
        self._connections: dict[tuple[Endpoint, Endpoint], TlsConnection] = {}
        self._contexts: dict[ssl.TLSVersion, list[ssl.SSLContext]] = {}

    def _create_contexts(self, version: ssl.TLSVersion) -> list[ssl.SSLContext]:
        client, server = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        client.check_hostname, client.verify_mode, client.maximum_version = False, ssl.CERT_NONE, version
        server.load_cert_chain(self._directory / "sip-server.pem")
        server.keylog_filename = str(get_key_log(self._directory, self._node))
        return [client, server]

    def build_frames(self, endpoints: tuple[Endpoint, Endpoint], is_server: bool,
                     message: bytes) -> list[DirectedFrame]:
        frames = []
        if endpoints not in self._connections:
            version = next(self._versions)
            if version not in self._contexts:
                self._contexts[version] = self._create_contexts(version)
            self._connections[endpoints] = TlsConnection(endpoints, self._contexts[version])
            frames = self._connections[endpoints].build_handshake()
        return frames + self._connections[endpoints].build_message(is_server, message)
