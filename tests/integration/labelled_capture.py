"""Builds an input of `callcap split` in the format of tests/data/split-cases, with each frame's call."""

import gzip
import json
import random
import socket
import struct
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from capture_files import Packet, encode_pcap
from synthetic_call import PACKET_SECONDS, PCMU_SECTION, START_SECONDS, encode_udp
from test_split_cases import assert_dumps_match_labels

Endpoint = tuple[str, int]

SERVER, RELAY = "198.18.0.14", "198.18.0.15"
CALLER, CALLEE, COLLECTOR = "198.19.0.1", "198.19.0.3", "198.19.0.99"
NODE_NAMES = {SERVER: "server", RELAY: "relay"}
TLS_OVERHEAD = 17  # In a record of TLS 1.3.
ON_TIME_SECONDS = 0.2  # A HEP copy is late if its timestamp is further from its capture.


def format_sdp(media: Endpoint) -> str:
    host, port = media
    return f"v=0\r\no=- {port} 1 IN IP4 {host}\r\nc=IN IP4 {host}\r\n{PCMU_SECTION.format(port)}\r\n"


def encode_tcp(source: Endpoint, destination: Endpoint, position: int, payload: bytes) -> bytes:
    segment = struct.pack("!HHIIBBHI", source[1], destination[1], position, 0, 0x50, 0x18, 65535, 0) + payload
    return struct.pack("!BxH4xBB2x4s4s", 0x45, 20 + len(segment), 64, socket.IPPROTO_TCP,
                       socket.inet_aton(source[0]), socket.inet_aton(destination[0])) + segment


def encode_hep(source: Endpoint, destination: Endpoint, payload: bytes, time: float) -> bytes:
    seconds, microseconds = divmod(round((START_SECONDS + time) * 1e6), 10**6)
    chunks = {1: b"\2", 2: b"\6", 3: socket.inet_aton(source[0]), 4: socket.inet_aton(destination[0]),
              7: struct.pack("!H", source[1]), 8: struct.pack("!H", destination[1]),
              9: struct.pack("!I", seconds), 10: struct.pack("!I", microseconds), 11: b"\1", 15: payload}
    body = b"".join(struct.pack("!3H", 0, kind, 6 + len(value)) + value for kind, value in chunks.items())
    return b"HEP3" + struct.pack("!H", 6 + len(body)) + body


class LabelledCapture:
    def __init__(self) -> None:
        self.random = random.Random(1)
        self.frames: dict[str, list[tuple[float, bytes, str]]] = defaultdict(list)
        self.call_ids: dict[str, set[str]] = defaultdict(set)
        self.tls_messages: list[tuple[float, Endpoint, Endpoint, int]] = []
        self.optional_findings: list[str] = []

    def make_token(self) -> str:
        return self.random.randbytes(8).hex()

    def send_udp(self, call: str, time: float, source: Endpoint, destination: Endpoint, data: bytes) -> None:
        for host, delay in (source[0], 0), (destination[0], 0.0002):
            if host in NODE_NAMES:
                self.frames[host].append((time + delay, encode_udp(source, destination, data), call))

    def send_audio(self, call: str, start: float, end: float, *endpoints: Endpoint) -> None:
        """Sends RTP in both directions. `endpoints` has the two ends of each hop."""
        for path in endpoints, endpoints[::-1]:
            ssrc, number, timestamp = (self.random.getrandbits(count) for count in (32, 15, 30))
            for index in range(round((end - start) / PACKET_SECONDS)):
                header = struct.pack("!BBHII", 0x80, 0, number + index, timestamp + 160 * index, ssrc)
                data = header + self.random.randbytes(20)
                for hop_index, hop in enumerate(zip(path[::2], path[1::2])):
                    self.send_udp(call, start + index * PACKET_SECONDS + hop_index / 2000, *hop, data)

    def send_ng(self, call: str, time: float, command: dict[str, str], reply: Endpoint | None = None) -> None:
        cookie, ends = self.make_token(), ((SERVER, 3000), (RELAY, 2223))
        result = {"result": "ok"} | ({"sdp": format_sdp(reply)} if reply else {})
        for delay, hop, fields in (0, ends, command), (0.001, ends[::-1], result):
            body = "".join(f"{len(text)}:{text}" for item in fields.items() for text in item)
            self.send_udp(call, time + delay, *hop, f"{cookie} d{body}e".encode())

    def add_tls_records(self) -> None:
        """Adds a segment with one record for each of `tls_messages`. They are in no dump."""
        positions: dict[tuple[Endpoint, Endpoint], int] = defaultdict(int)
        for time, source, destination, size in sorted(self.tls_messages):
            record = b"\x17\3\3" + (size + TLS_OVERHEAD).to_bytes(2) + b"\xa5" * (size + TLS_OVERHEAD)
            data = encode_tcp(source, destination, positions[source, destination], record)
            positions[source, destination] += len(record)
            # A host copies a message after it receives the record, and before it sends one.
            for host, delay in (source[0], 0.0001), (destination[0], -0.0001):
                if host in NODE_NAMES:
                    self.frames[host].append((time + delay, data, ""))
        self.tls_messages.clear()

    def write_case(self, directory: Path, allow_gaps: bool, is_single_file: bool = False) -> None:
        """With `is_single_file`, the input has no topology, and `frames` must be of one host."""
        self.add_tls_records()
        end = max(time for frames in self.frames.values() for time, _, _ in frames)
        numbers: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
        for host, frames in self.frames.items():
            for time in -10, end + 45:
                self.send_udp("", time, (COLLECTOR, 9), (host, 9), bytes(8))
            frames.sort()
            file_name = "capture.pcap" if is_single_file else f"{NODE_NAMES[host]}/eth0.pcap"
            for number, (_, _, call) in enumerate(frames, 1):
                numbers[call][file_name].append(str(number))
            path = directory / ("" if is_single_file else "input") / f"{file_name}.gz"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(gzip.compress(encode_pcap(
                Packet("", round((START_SECONDS + time) * 1e6), b"\2" * 12 + b"\x08\0" + data)
                for time, data, _ in frames)))
        if not is_single_file:
            (directory / "input/topology.json").write_text(json.dumps({"nodes": [
                {"name": NODE_NAMES[host], "interfaces": [{"name": "eth0", "addresses": [host]}]}
                for host in self.frames]}))
        calls = [{"name": call, "call_ids": sorted(call_ids), "findings": [],
                  "optional_findings": self.optional_findings,
                  "packets": {name: ",".join(values) for name, values in numbers[call].items()},
                  "optional_packets": {}} for call, call_ids in self.call_ids.items()]
        (directory / "expected.json").write_text(
            json.dumps({"options": [], "allow_gaps": allow_gaps, "allow_merge": False, "calls": calls}))

    def assert_dumps(self, directory: Path, allow_gaps: bool = False, is_single_file: bool = False) -> None:
        self.write_case(directory, allow_gaps, is_single_file)
        assert_dumps_match_labels(directory, directory / "calls")

    def assert_late_dumps(self, directory: Path, late_count: int) -> None:
        """Checks that no packet is missing, and that `late_count` dumps have gaps, all for late copies."""
        self.write_case(directory, allow_gaps=late_count > 0)
        assert_dumps_match_labels(directory, directory / "calls",
                                  max_missing_packets=dict.fromkeys(self.call_ids, 0))
        manifests = [json.loads(path.read_text()) for path in (directory / "calls").glob("*.json")]
        reasons = [{gap["reason"] for gap in manifest["gaps"]} for manifest in manifests if manifest["gaps"]]
        assert reasons == [{"late_copy"}] * late_count


@dataclass
class Dialog:
    """One SIP dialog on one hop. With `hep_delay`, the hop uses TLS and only its HEP copies are captured."""

    capture: LabelledCapture
    call: str
    caller: str
    callee: str
    call_id: str = ""
    from_tag: str = ""
    to_tag: str = ""
    from_number: str = "12025550101"
    to_number: str = "442079460000"
    invite_headers: str = ""
    offer_lines: str = field(default="", kw_only=True)  # Appended to the SDP of the initial INVITE.
    hep_delay: float | None = None
    hep_clock_offset: float = 0
    hep_stall: tuple[float, float] = (0, 0)  # The copies of this time are sent at its end.
    omitted_messages: tuple[tuple[str, int], ...] = ()  # The methods and statuses that are not captured.
    cseq_offset: int = 0
    previous_hop: "Dialog | None" = None  # Its Via is in the caller's transactions.

    uses_tls: bool = field(default=False, kw_only=True)  # Also without `hep_delay`.
    has_tls_records: bool = field(default=False, kw_only=True)  # The ciphertext is captured.
    tls_port: int = field(default=5061, kw_only=True)

    def __post_init__(self) -> None:
        self.branch = self.capture.make_token()
        for name in "call_id", "from_tag", "to_tag":
            setattr(self, name, getattr(self, name) or self.capture.make_token())
        self.capture.call_ids[self.call].add(self.call_id)

    @property
    def is_encrypted(self) -> bool:
        return self.uses_tls or self.hep_delay is not None

    def send_message(self, time: float, method: str, status: int = 0, media: Endpoint | None = None,
                     number: int = 1, is_callee_transaction: bool = False, sdp_lines: str = "") -> None:
        is_initial = method in ("INVITE", "CANCEL") and (status, number, is_callee_transaction) == (0, 1, 0)
        parties = [f"<sip:{self.from_number}@example.com>;tag={self.from_tag}",
                   f"<sip:{self.to_number}@example.com>" + ("" if is_initial else f";tag={self.to_tag}")]
        transport, port = ("TLS", self.tls_port) if self.is_encrypted else ("UDP", 5060)
        ends = [(self.caller, port), (self.callee, port)]
        if is_callee_transaction:
            parties, ends = parties[::-1], ends[::-1]
        body = format_sdp(media) + sdp_lines if media else ""
        start_line = f"SIP/2.0 {status} Reason" if status else f"{method} sip:{self.to_number}@host SIP/2.0"
        second_via = ""
        if self.previous_hop and not is_callee_transaction:
            previous_transport = "TLS" if self.previous_hop.is_encrypted else "UDP"
            second_via = (f"Via: SIP/2.0/{previous_transport} {self.previous_hop.caller};"
                          f"branch=z9hG4bK{self.previous_hop.branch}.{number}\r\n")
        data = (f"{start_line}\r\n"
                f"Via: SIP/2.0/{transport} {ends[0][0]};branch=z9hG4bK{self.branch}.{number}\r\n"
                f"{second_via}From: {parties[0]}\r\nTo: {parties[1]}\r\nCall-ID: {self.call_id}\r\n"
                f"CSeq: {number + self.cseq_offset} {method}\r\n{self.invite_headers if is_initial else ''}"
                f"Content-Type: application/sdp\r\nContent-Length: {len(body)}\r\n\r\n{body}").encode()
        source, destination = ends[::-1] if status else ends
        if self.is_encrypted and self.has_tls_records:
            self.capture.tls_messages.append((time, source, destination, len(data)))
        if (method, status) in self.omitted_messages or (self.uses_tls and self.hep_delay is None):
            return
        if self.hep_delay is not None:
            data = encode_hep(source, destination, data, time + self.hep_clock_offset)
            time, source, destination = time + self.hep_delay, (SERVER, 9999), (COLLECTOR, 9060)
            if self.hep_stall[0] < self.hep_stall[1] and self.hep_stall[0] <= time:
                time = max(time, self.hep_stall[1] + time / 1000)
        self.capture.send_udp(self.call, time, source, destination, data)

    def send_invite(self, time: float, media: Endpoint) -> None:
        self.send_message(time, "INVITE", media=media, sdp_lines=self.offer_lines)
        self.send_message(time + 0.001, "INVITE", 100)

    def send_answer(self, time: float, media: Endpoint) -> None:
        self.send_message(time, "INVITE", 200, media)
        self.send_message(time + 0.02, "ACK")

    def send_bye(self, time: float, is_from_callee: bool = False) -> None:
        for delay, status in (0, 0), (0.01, 200):
            self.send_message(time + delay, "BYE", status, number=50, is_callee_transaction=is_from_callee)
