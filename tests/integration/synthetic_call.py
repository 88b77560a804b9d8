"""Builds the capture of one call between a phone and a gateway, packet by packet."""

import json
import random
import socket
import struct

from capture_files import Packet, encode_pcap

from tools.harness.processes import CALLCAP, run_command

START_SECONDS = 1_800_000_000
PACKET_SECONDS = 0.02
PCMU_SECTION = "m=audio {} RTP/AVP 0\r\na=rtpmap:0 PCMU/8000"


def encode_ip(source_host, destination_host, protocol, payload):
    addresses = socket.inet_aton(source_host) + socket.inet_aton(destination_host)
    return struct.pack("!BxH4xBB2x", 0x45, 20 + len(payload), 64, protocol) + addresses + payload


def encode_udp(source, destination, payload):
    header = struct.pack("!3H2x", source[1], destination[1], 8 + len(payload))
    return encode_ip(source[0], destination[0], 17, header + payload)


class Party:
    def __init__(self, call, host, port, ssrc):
        self.call, self.host, self.port, self.ssrc = call, host, port, ssrc
        self.sequence_number = 1000
        self.timestamp_offset = 50_000
        self.peer = None

    def encode_sdp(self, sections):
        session = f"v=0\r\no=- {self.port} 1 IN IP4 {self.host}\r\nc=IN IP4 {self.host}\r\n"
        return session + sections.replace("{}", str(self.port)) + "\r\n"

    def send_rtp(self, start, end, payload_type=0, clock_rate=8000, is_lost=lambda index: False):
        for index in range(round(start / PACKET_SECONDS), round(end / PACKET_SECONDS)):
            timestamp = self.timestamp_offset + round(index * PACKET_SECONDS * clock_rate)
            self.sequence_number += 1
            header = struct.pack("!BBHII", 0x80, payload_type, self.sequence_number, timestamp, self.ssrc)
            if not is_lost(index):
                self.send_datagram(index * PACKET_SECONDS, header + self.call.random.randbytes(160))

    def send_report(self, time, sent_count, received_count, lost_count=0):
        sender_part = struct.pack("!BBHI12xI4x", 0x81, 200, 12, self.ssrc, sent_count)
        self.send_datagram(
            time, sender_part + struct.pack("!3I12x", self.peer.ssrc, lost_count, 1000 + received_count), 1
        )

    def send_datagram(self, time, payload, port_offset=0):
        ends = (self.host, self.port + port_offset), (self.peer.host, self.peer.port + port_offset)
        self.call.packets.append((time, encode_udp(*ends, payload)))

    def send_sip(self, time, start_line, cseq, body=""):
        to_tag = (
            "" if cseq == "1 INVITE" and start_line.startswith("INVITE") else f";tag=to-{self.call.from_tag}"
        )
        headers = "" if to_tag else self.call.invite_headers
        text = (
            f"{start_line}\r\nVia: SIP/2.0/UDP {self.call.caller.host};branch=z9hG4bK{cseq[0]}\r\n"
            f"From: <sip:+12025550101@example.com>;tag={self.call.from_tag}\r\n"
            f"To: <sip:+442079460000@example.com>{to_tag}\r\nCall-ID: {self.call.call_id}\r\nCSeq: {cseq}\r\n"
            f"{headers}Content-Type: application/sdp\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        )
        self.call.packets.append((time, encode_udp((self.host, 5060), (self.peer.host, 5060), text.encode())))


class SyntheticCall:
    """The call is answered at time 0."""

    def __init__(
        self,
        duration,
        offer=PCMU_SECTION,
        answer=None,
        call_id="call@example.com",
        from_tag="caller-tag",
        gateway_host="198.18.0.2",
        port=20000,
        caller_host="198.18.0.98",
        invite_headers="",
    ):
        self.invite_headers = invite_headers
        self.packets = []
        self.random = random.Random(port)
        self.call_id, self.from_tag = call_id, from_tag
        self.caller, self.callee = Party(self, caller_host, port + 20000, 1), Party(
            self, gateway_host, port, 2
        )
        self.caller.peer, self.callee.peer = self.callee, self.caller
        self.negotiate_media(0, 1, offer, answer or offer)
        if duration:
            self.caller.send_sip(duration, "BYE sip:b@example.com SIP/2.0", "9 BYE")
            self.callee.send_sip(duration + 0.01, "SIP/2.0 200 OK", "9 BYE")

    def negotiate_media(self, time, number, offer, answer):
        self.caller.send_sip(
            time - 0.2, "INVITE sip:b@example.com SIP/2.0", f"{number} INVITE", self.caller.encode_sdp(offer)
        )
        self.callee.send_sip(time, "SIP/2.0 200 OK", f"{number} INVITE", self.callee.encode_sdp(answer))
        self.caller.send_sip(time + 0.01, "ACK sip:b@example.com SIP/2.0", f"{number} ACK")

    def list_frames(self):
        return [
            Packet("", round((START_SECONDS + time) * 1e6), b"\2" * 12 + b"\x08\0" + packet)
            for time, packet in sorted(self.packets, key=lambda item: item[0])
        ]

    def split_capture(self, directory, other_hosts=()):
        """Returns the manifest of the call as the gateway captures it."""
        unrelated = encode_udp((self.callee.host, 9), ("198.18.9.9", 9), bytes(8))
        self.packets += [(-10, unrelated), (max(time for time, _ in self.packets) + 60, unrelated)]
        (directory / "input/gw1").mkdir(parents=True)
        (directory / "input/gw1/eth0.pcap").write_bytes(encode_pcap(self.list_frames()))
        interface = {"name": "eth0", "addresses": [self.callee.host, *other_hosts]}
        topology = {"nodes": [{"name": "gw1", "interfaces": [interface]}]}
        (directory / "input/topology.json").write_text(json.dumps(topology))
        run_command(CALLCAP, "split", directory / "input", "--output-directory", directory / "calls")
        [path] = (directory / "calls").glob("*.json")
        return json.loads(path.read_text())
