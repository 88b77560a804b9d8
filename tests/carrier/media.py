"""An endpoint's media session: SDP, and the RTP, RTCP and T.38 packets that it sends and receives."""

import asyncio
import base64
import re
import struct
import time
from dataclasses import dataclass, field, replace

import pylibsrtp

from tests.carrier.reception import Reception

PAYLOAD_TYPES = {"PCMU": 0, "PCMA": 8, "G729": 18, "H264": 96}
BYTES_PER_MS = {"PCMU": 8, "PCMA": 8, "G729": 1, "H264": 15}
SILENCE_BYTES = {"PCMU": b"\xff", "PCMA": b"\xd5", "G729": b"\x00"}
COMFORT_NOISE, TELEPHONE_EVENT, MARKER = 13, 101, 0x80
CRYPTO_SUITE = "AES_CM_128_HMAC_SHA1_80"
STUN_BINDING_INDICATION = bytes.fromhex("001100002112a442")
CONSTANT_SSRC = 0xCA110000
TICK_MS, FRAME_SAMPLE_COUNT = 10, 80
# A packet's last bytes are its key in the log. Audio is random, so they are unique.
SUFFIX_SIZE = 12


@dataclass
class MediaLog:
    """What one party sent and received in one call."""

    suffixes: bytearray = field(default_factory=bytearray)
    # The sequence number and timestamp of each RTP packet, which a relay keeps when it changes the payload.
    positions: bytearray = field(default_factory=bytearray)
    ssrcs: set = field(default_factory=set)
    # The Unix time and a frame ID of each audio packet, including those that a fault suppressed.
    due_audio: list = field(default_factory=list)
    received_frame_ids: set = field(default_factory=set)
    # The largest delay of a packet, which an overloaded machine causes.
    max_lateness_seconds: float = 0


def get_frame_id(ssrc, timestamp, payload):
    """Identifies the 10 ms of audio at `timestamp`, also after a transcoder has changed packet boundaries."""
    return timestamp & 0xFFFFFFFF | (int.from_bytes(payload[:4]) << 32 if ssrc == CONSTANT_SSRC else 0)


class MediaClock:
    """Drives all media sessions of a process."""

    def __init__(self):
        self.sessions = {}

    async def run_ticks(self):
        deadline = time.monotonic()
        while True:
            deadline += TICK_MS / 1000
            await asyncio.sleep(deadline - time.monotonic())
            lateness_seconds = time.monotonic() - deadline
            for session in self.sessions:
                if lateness_seconds > session.log.max_lateness_seconds:
                    session.log.max_lateness_seconds = lateness_seconds
                session.run_tick()


def create_srtp_session(key, ssrc_type):
    return pylibsrtp.Session(pylibsrtp.Policy(key=key, ssrc_type=ssrc_type))


class MediaSession:
    def __init__(self, party, sockets, clock, generator):
        self.party, self.factory, self.clock, self.random = party, sockets, clock, generator
        self.log, self.codec = MediaLog(), party.codec
        # The pairs of sockets that SDP announces and that send. Each pair in `open_pairs` receives.
        self.announced_pair = self.sending_pair = None
        self.open_pairs = []
        self.session_id, self.sdp_version = generator.getrandbits(31), 0
        self.direction = self.remote_direction = "sendrecv"
        self.rtp_destination = self.rtcp_destination = None
        self.is_sending = self.is_fax = self.is_multiplexed = self.is_pausing = self.is_disconnected = False
        self.has_marker, self.dtmf_packets = True, []
        self.tick_count, self.next_rtcp_tick = generator.randrange(12), generator.randrange(100, 300)
        self.key, self.crypto_tag = generator.randbytes(30), "1"
        self.srtp = party.has_srtp and create_srtp_session(self.key, pylibsrtp.Policy.SSRC_ANY_OUTBOUND)
        self.has_zero_address, self.next_stun_tick, self.delayed_packets = False, 0, []
        self.video = None  # The session of the second SDP section.
        self.reception, self.fax_packet_count = None, 0
        self.restart_stream()

    def restart_stream(self):
        self.ssrc, self.sequence_number, self.timestamp = (
            (CONSTANT_SSRC, 0, 0)
            if self.party.has_constant_header
            else (
                self.random.getrandbits(32),
                self.random.getrandbits(15 if self.srtp else 16),
                self.random.getrandbits(32),
            )
        )
        self.packet_count = self.octet_count = 0

    def open_pair(self):
        self.open_pairs.append(self.factory.open_media_sockets(self.party.fault))
        self.clock.sessions[self] = None
        return self.open_pairs[-1]

    def ensure_open(self):
        if not self.open_pairs:
            self.announced_pair = self.sending_pair = self.open_pair()

    def keep_only_pair(self, kept_pair):
        self.receive_packets()
        for pair in self.open_pairs:
            if pair is not kept_pair:
                self.factory.close_media_sockets(pair)
        self.open_pairs = [kept_pair] if kept_pair else []
        self.announced_pair = self.sending_pair = kept_pair

    def add_video(self):
        party = replace(self.party, codec="H264", packet_ms=40, audio="continuous", fault=None)
        self.video = MediaSession(party, self.factory, self.clock, self.random)
        self.video.log = replace(self.log, due_audio=[], received_frame_ids=set())

    def close_video(self):
        if self.video:
            self.video.close()
        self.video = None

    def close(self):
        self.close_video()
        if self.party.sends_rtcp_bye and self.packet_count and self.can_send_rtcp():
            self.send_rtcp_packet(is_last=True)
        self.is_sending = False
        self.keep_only_pair(None)
        self.clock.sessions.pop(self, None)

    def format_sdp(self, is_offer):
        """The direction "zero_address" is a hold in the style of RFC 2543."""
        self.ensure_open()
        address, port = self.announced_pair[0].getsockname()
        self.sdp_version += 1
        lines = [
            "v=0",
            f"o=- {self.session_id} {self.sdp_version} IN IP4 {address}",
            "s=-",
            f"c=IN IP4 {'0.0.0.0' if self.direction == 'zero_address' else address}",
            "t=0 0",
        ]
        if self.is_fax:
            lines += [f"m=image {port} udptl t38", "a=T38FaxVersion:0", "a=T38FaxUdpEC:t38UDPRedundancy"]
        else:
            lines += self.format_audio_section(port, is_offer)
        if self.video:
            self.video.ensure_open()
            lines += [
                f"m=video {self.video.announced_pair[0].getsockname()[1]} RTP/AVP 96",
                "a=rtpmap:96 H264/90000",
            ]
        return "\r\n".join([*lines, ""])

    def format_audio_section(self, port, is_offer):
        party, payload_type = self.party, PAYLOAD_TYPES[self.codec]
        direction = self.direction.replace("zero_address", "sendrecv")
        if not is_offer:
            direction = {"sendonly": "recvonly", "inactive": "inactive"}.get(self.remote_direction, direction)
        lines = [
            f"m=audio {port} RTP/{'SAVP' if self.srtp else 'AVP'} {payload_type} {TELEPHONE_EVENT}"
            + f" {COMFORT_NOISE}" * (party.audio == "suppressed"),
            party.has_rtpmap and f"a=rtpmap:{payload_type} {self.codec}/8000",
            f"a=rtpmap:{TELEPHONE_EVENT} telephone-event/8000",
            f"a={direction}",
            party.rtcp == "attribute" and f"a=rtcp:{port + 1}",
            party.rtcp == "mux" and (is_offer or self.is_multiplexed) and "a=rtcp-mux",
            self.srtp
            and f"a=crypto:{self.crypto_tag} {CRYPTO_SUITE} inline:" + base64.b64encode(self.key).decode(),
        ]
        return [line for line in lines if line]

    def apply_sdp(self, sdp):
        address = re.findall(r"c=IN IP4 (\S+)", sdp)[-1]
        sdp, _, video_section = sdp.partition("m=video")
        if video_section:
            if not self.video:
                self.add_video()
            self.video.apply_section(address, f"m=video{video_section}")
        self.apply_section(address, sdp)

    def apply_section(self, address, sdp):
        media_type, port = re.search(r"m=(\w+) (\d+)", sdp).groups()
        direction = re.search(r"a=(sendonly|recvonly|inactive)", sdp)
        rtcp_port = re.search(r"a=rtcp:(\d+)", sdp)
        if crypto := re.search(rf"a=crypto:(\d+) {CRYPTO_SUITE}", sdp):
            self.crypto_tag = crypto[1]
        self.is_fax, self.remote_direction = media_type == "image", direction[1] if direction else "sendrecv"
        self.is_multiplexed = self.party.rtcp == "mux" and "a=rtcp-mux" in sdp
        self.rtp_destination = self.rtcp_destination = None
        self.delayed_packets = []
        self.has_zero_address = address == "0.0.0.0"
        if not self.has_zero_address and port != "0":
            self.rtp_destination = address, int(port)
            self.rtcp_destination = (
                self.rtp_destination
                if self.is_multiplexed
                else (address, int(rtcp_port[1]) if rtcp_port else int(port) + 1)
            )

    def queue_dtmf_digit(self):
        """Queues the packets of one RFC 4733 event, whose last one is sent three times."""
        digit, step = self.random.randrange(12), 8 * self.party.packet_ms
        durations = [(10, step * count) for count in (1, 2, 3, 4)] + [(0x80 | 10, step * 5)] * 3
        self.dtmf_packets = [
            (self.timestamp + step, struct.pack("!BBH", digit, flags, duration))
            for flags, duration in durations
        ]
        self.has_marker = True

    def run_tick(self):
        self.tick_count += 1
        if self.video:
            self.video.is_sending = self.is_sending
        if self.tick_count % 20 == 0:
            self.receive_packets()
        if self.tick_count * TICK_MS % self.party.packet_ms:
            return
        if self.packet_count or not self.party.has_constant_header:
            self.timestamp += (90 if self.codec == "H264" else 8) * self.party.packet_ms
        if self.is_sending and not (self.rtp_destination or self.is_fax or self.has_zero_address):
            self.log.due_audio.append((time.time(), None))
        if not (self.is_sending and self.rtp_destination):
            return
        if self.is_fax:
            return self.send_fax_packet()
        if self.party.sends_stun and self.tick_count >= self.next_stun_tick and not self.is_disconnected:
            self.next_stun_tick = self.tick_count + 300
            self.send_unique_packet(STUN_BINDING_INDICATION + self.random.randbytes(12))
        if self.direction != "inactive" and self.remote_direction in ("sendrecv", "recvonly"):
            self.send_audio_packet()
        if self.tick_count >= self.next_rtcp_tick and self.can_send_rtcp():
            self.next_rtcp_tick = self.tick_count + self.random.randrange(250, 600)
            self.send_rtcp_packet()

    def can_send_rtcp(self):
        return (
            self.party.rtcp != "none" and self.rtcp_destination and not (self.is_disconnected or self.is_fax)
        )

    def send_unique_packet(self, packet):
        self.log.suffixes += packet[-SUFFIX_SIZE:]
        self.sending_pair[0].sendto(packet, self.rtp_destination)

    def send_audio_packet(self):
        party = self.party
        if self.dtmf_packets:
            return self.send_rtp_packet(TELEPHONE_EVENT, *self.dtmf_packets.pop(0), is_unique=False)
        size = BYTES_PER_MS[self.codec] * party.packet_ms
        if party.audio != "continuous" and self.random.random() < (0.02 if self.packet_count else 0.3):
            self.is_pausing = not self.is_pausing
            if party.audio == "suppressed" and self.is_pausing:
                self.send_rtp_packet(COMFORT_NOISE, self.timestamp, b"\x40", is_unique=False)
                self.has_marker = True
        if self.is_pausing and party.audio == "suppressed":
            return
        payload = SILENCE_BYTES[self.codec] * size if self.is_pausing else self.random.randbytes(size)
        # The second frame stands for the packet, because a G.729 encoder delays audio by one frame.
        frame_id = get_frame_id(self.ssrc, self.timestamp + FRAME_SAMPLE_COUNT, payload)
        self.log.due_audio.append((time.time(), frame_id))
        self.send_rtp_packet(
            PAYLOAD_TYPES[self.codec], self.timestamp, payload, is_unique=not self.is_pausing
        )

    def send_rtp_packet(self, payload_type, timestamp, payload, is_unique):
        self.sequence_number = (self.sequence_number + 1) & 0xFFFF
        fault = self.party.fault
        if fault == "silent" or self.is_disconnected:
            return
        packet = (
            struct.pack(
                "!BBHII",
                0x80,
                payload_type | MARKER * self.has_marker,
                self.sequence_number,
                timestamp & 0xFFFFFFFF,
                self.ssrc,
            )
            + payload
        )
        self.has_marker = False
        self.packet_count += 1
        self.octet_count += len(payload)
        if fault == "sender_loss" and self.random.random() < 0.12:
            return
        if not self.party.has_constant_header:
            self.log.positions += packet[2:8]
            self.log.ssrcs.add(self.ssrc)
        if is_unique:
            self.log.suffixes += packet[-SUFFIX_SIZE:]
        self.send_with_disorder(self.srtp.protect(packet) if self.srtp else packet)

    def send_with_disorder(self, packet):
        disorder = (
            self.party.disorder if self.party.disorder != "none" and self.random.random() < 0.05 else None
        )
        packets, self.delayed_packets = [packet] * (1 + (disorder == "duplicate")) + self.delayed_packets, []
        if disorder == "reorder" and len(packets) == 1 and self.party.audio == "continuous":
            packets, self.delayed_packets = [], packets
        for packet in packets:
            self.sending_pair[0].sendto(packet, self.rtp_destination)

    def send_rtcp_packet(self, is_last=False):
        self.receive_packets()
        block = self.reception.format_report_block() if self.reception else b""
        sender_info = (
            struct.pack(
                "!QIII",
                int((time.time() + 2208988800) * 2**32),
                self.timestamp & 0xFFFFFFFF,
                self.packet_count,
                self.octet_count,
            )
            if self.packet_count
            else b""
        )
        report = (
            struct.pack(
                "!BBHI",
                0x80 | bool(block),
                200 if sender_info else 201,
                1 + len(sender_info + block) // 4,
                self.ssrc,
            )
            + sender_info
            + block
        )
        # The SDES chunk has a CNAME and a NOTE, which makes the packet's suffix unique.
        packet = report + struct.pack(
            "!BBHIBB8sBB15sx",
            0x81,
            202,
            8,
            self.ssrc,
            1,
            8,
            b"%08x" % self.session_id,
            7,
            15,
            base64.b64encode(self.random.randbytes(12)),
        )
        if is_last:
            packet += struct.pack(
                "!BBHIB15s", 0x81, 203, 5, self.ssrc, 15, base64.b64encode(self.random.randbytes(12))
            )
        self.log.suffixes += packet[-SUFFIX_SIZE:]
        if not self.party.has_constant_header:
            self.log.ssrcs.add(self.ssrc)
        self.sending_pair[not self.is_multiplexed].sendto(
            self.srtp.protect_rtcp(packet) if self.srtp else packet, self.rtcp_destination
        )

    def send_fax_packet(self):
        """Sends a UDPTL packet with V.17 image data and no redundancy."""
        packet = (
            struct.pack("!HB3sH", self.fax_packet_count, 59, b"\xd0\x01\xe0", 53)
            + self.random.randbytes(54)
            + b"\0\0"
        )
        self.fax_packet_count += 1
        self.send_unique_packet(packet)

    def receive_packets(self):
        for rtp_socket, _ in self.open_pairs:
            while True:
                try:
                    packet = rtp_socket.recv(2048)
                except BlockingIOError:
                    break
                if len(packet) > 12 and packet[0] >> 6 == 2 and not 200 <= packet[1] <= 207:
                    self.receive_rtp_packet(packet)

    def receive_rtp_packet(self, packet):
        sequence_number, timestamp, ssrc = struct.unpack_from("!2xHII", packet)
        payload = packet[12:]
        sample_count = len(payload) * (8 if packet[1] & ~MARKER == PAYLOAD_TYPES["G729"] else 1)
        for offset in range(0, sample_count, FRAME_SAMPLE_COUNT):
            self.log.received_frame_ids.add(get_frame_id(ssrc, timestamp + offset, payload))
        if not (self.reception and self.reception.add_packet(ssrc, sequence_number)):
            self.reception = Reception(ssrc, sequence_number)
