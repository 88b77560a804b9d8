"""Builds the bytes of Ethernet frames, RTP, RTCP and SIP."""

import hashlib
import socket
import struct
from dataclasses import dataclass

Endpoint = tuple[str, int]

# No interface has the destination address, so the kernel discards the frame after the tc hooks.
ETHERNET_HEADER = bytes.fromhex("02a0d1700001" "02a0d1700002" "0800")
IP_AND_UDP_HEADER = struct.Struct("!HHHHHH8sHHHH")
RTP_HEADER = struct.Struct("!BBHII")
SAMPLES_PER_PACKET = 160


class UdpFramer:
    def __init__(self, source: Endpoint, destination: Endpoint) -> None:
        self._addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
        self._ports = source[1], destination[1]
        self._constant_sum = 0x4500 + 0x4000 + 0x4011 + int.from_bytes(self._addresses, "big")

    def build_frame(self, identification: int, payload: bytes) -> bytes:
        identification &= 0xFFFF
        length = 28 + len(payload)
        checksum = -(self._constant_sum + length + identification) % 0xFFFF
        header = IP_AND_UDP_HEADER.pack(
            0x4500, length, identification, 0x4000, 0x4011, checksum, self._addresses, *self._ports,
            length - 20, 0)
        return ETHERNET_HEADER + header + payload


@dataclass(frozen=True)
class RtpSource:
    """A PCMU sender. All silent sources have equal payloads."""

    ssrc: int
    first_sequence: int
    is_silent: bool

    def build_rtp(self, index: int) -> bytes:
        sequence = self.first_sequence + index
        header = RTP_HEADER.pack(0x80, 0, sequence & 0xFFFF, sequence * SAMPLES_PER_PACKET, self.ssrc)
        if self.is_silent:
            return header + b"\xff" * SAMPLES_PER_PACKET
        return header + hashlib.shake_128(header).digest(SAMPLES_PER_PACKET)

    def build_report_block(self, last_received_index: int) -> bytes:
        return struct.pack("!6I", self.ssrc, 0, self.first_sequence + last_received_index, 0, 0, 0)

    def build_sender_report(self, index: int, report_blocks: list[bytes]) -> bytes:
        timestamp = (self.first_sequence + index) * SAMPLES_PER_PACKET
        return struct.pack(
            "!BBHIQIII", 0x80 + len(report_blocks), 200, 6 + 6 * len(report_blocks), self.ssrc,
            (index << 32) // 50, timestamp, index, index * SAMPLES_PER_PACKET) + b"".join(report_blocks)


@dataclass(frozen=True)
class Dialog:
    """The SIP identifiers of one hop. `via_hosts` starts with the client's address."""

    call_id: str
    from_tag: str
    to_tag: str
    caller_number: str
    callee_number: str
    via_hosts: tuple[str, ...]
    server_host: str
    extra_headers: tuple[str, ...] = ()
    tls_host: str = ""

    def build_message(self, method: str, sequence: int, status: int, media: Endpoint | None) -> bytes:
        """Builds a request if `status` is 0, and otherwise its response. `media` adds an SDP body."""
        target = f"sip:{self.callee_number}@{self.server_host}"
        has_to_tag = status > 100 or sequence > 1 or method == "ACK"
        body = "" if media is None else (
            f"v=0\r\no=- {self.caller_number[1:]} {sequence} IN IP4 {media[0]}\r\ns=-\r\n"
            f"c=IN IP4 {media[0]}\r\nt=0 0\r\nm=audio {media[1]} RTP/AVP 0\r\na=rtpmap:0 PCMU/8000\r\n")
        next_hosts = (self.server_host, *self.via_hosts)
        lines = [
            f"SIP/2.0 {status} Status {status}" if status else f"{method} {target} SIP/2.0",
            *(f"Via: SIP/2.0/{'TLS' if host == self.tls_host else 'UDP'} {host}:5060"
              f";branch=z9hG4bK{self.from_tag}.{sequence}.{next_host}"
              for host, next_host in zip(self.via_hosts, next_hosts)),
            f"From: <sip:{self.caller_number}@example.com>;tag={self.from_tag}",
            f"To: <sip:{self.callee_number}@example.com>" + (f";tag={self.to_tag}" if has_to_tag else ""),
            f"Call-ID: {self.call_id}",
            f"CSeq: {sequence} {method}",
            f"Contact: <sip:{self.server_host if status else self.via_hosts[-1]}>",
            *(() if status else ("Max-Forwards: 70", *self.extra_headers)),
            *(["Content-Type: application/sdp"] if body else []),
            f"Content-Length: {len(body)}",
        ]
        return "\r\n".join([*lines, "", body]).encode()
