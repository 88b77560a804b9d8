"""A caller and a callee that use SIP over TLS and SRTP, and record all that they send and receive."""

import asyncio
import base64
import os
import re
import ssl
import struct
import time
from collections import defaultdict, namedtuple

import pylibsrtp
from tls_capture import create_contexts

CALLER_ADDRESS, CALLEE_ADDRESS = "198.18.0.101", "198.18.0.102"
TLS_PORT = 5061
TLS_VERSIONS = ssl.TLSVersion.TLSv1_3, ssl.TLSVersion.TLSv1_2
PACKET_SECONDS = 0.02
RESPONSE_TIMEOUT_SECONDS = 60

Record = namedtuple("Record", "time_us source destination payload")


def get_header(message, name):
    return re.search(rb"(?mi)^%s: *(.*?)\r$" % name, message)[1].decode()


def list_headers(message, pattern):
    return [line.decode() for line in re.findall(rb"(?mi)^(?:%s):.*?(?=\r$)" % pattern, message)]


def format_message(lines, body=""):
    content_type = ["Content-Type: application/sdp"] if body else []
    return "\r\n".join([*lines, *content_type, f"Content-Length: {len(body)}", "", body]).encode()


def add_record(records, source, destination, payload):
    records.append(Record(time.time_ns() // 1000, source[:2], destination[:2], payload))


class Connection:
    """Passes each received message to the queue of its Call-ID."""

    def __init__(self, phones, reader, writer, queues):
        self.phones, self.reader, self.writer, self.queues = phones, reader, writer, queues
        self.ends = writer.get_extra_info("sockname"), writer.get_extra_info("peername")

    def send_message(self, lines, body=""):
        message = format_message(lines, body)
        add_record(self.phones.messages[get_header(message, b"Call-ID")], *self.ends, message)
        self.writer.write(message)

    async def read_messages(self):
        while True:
            try:
                message = await self.reader.readuntil(b"\r\n\r\n")
            except (asyncio.IncompleteReadError, ConnectionError):
                return
            message += await self.reader.readexactly(int(get_header(message, b"Content-Length")))
            call_id = get_header(message, b"Call-ID")
            add_record(self.phones.messages[call_id], *self.ends[::-1], message)
            self.queues[call_id].put_nowait((self, message))


async def receive_message(queue, prefix):
    """Returns the next connection and message that starts with `prefix`."""
    while True:
        connection, message = await asyncio.wait_for(queue.get(), RESPONSE_TIMEOUT_SECONDS)
        if message.startswith(prefix):
            return connection, message


class MediaSocket(asyncio.DatagramProtocol):
    def __init__(self, records):
        self.records, self.key = records, os.urandom(30)

    def connection_made(self, transport):
        self.transport, self.address = transport, transport.get_extra_info("sockname")

    def datagram_received(self, data, source):
        add_record(self.records, source, self.address, data)

    def format_sdp(self):
        host, port = self.address
        return (f"v=0\r\no=- {port} 1 IN IP4 {host}\r\ns=-\r\nc=IN IP4 {host}\r\nt=0 0\r\n"
                f"m=audio {port} RTP/SAVP 8\r\n"
                f"a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:{base64.b64encode(self.key).decode()}\r\n")

    async def send_audio(self, peer_sdp, packet_count):
        host, port = re.search(r"(?s)c=IN IP4 (\S+).*m=audio (\d+)", peer_sdp.decode()).groups()
        policy = pylibsrtp.Policy(key=self.key, ssrc_type=pylibsrtp.Policy.SSRC_ANY_OUTBOUND)
        session = pylibsrtp.Session(policy)
        ssrc = os.urandom(4)
        for index in range(packet_count):
            header = struct.pack("!BBHI", 0x80, 8, index, 160 * index) + ssrc
            packet = session.protect(header + os.urandom(160))
            add_record(self.records, self.address, (host, int(port)), packet)
            self.transport.sendto(packet, (host, int(port)))
            await asyncio.sleep(PACKET_SECONDS)


class Phones:
    """Every third call has a connection of its own. The others share one for each proxy and TLS version."""

    def __init__(self, certificate, packet_count):
        self.certificate, self.packet_count = certificate, packet_count
        self.messages, self.packets = defaultdict(list), defaultdict(list)  # By Call-ID.
        self.caller_queues, self.callee_queues = defaultdict(asyncio.Queue), defaultdict(asyncio.Queue)
        self.client_contexts = {version: create_contexts(certificate, version)[0] for version in TLS_VERSIONS}
        self.started_call_count = 0
        self.readers, self.media_sockets = [], []

    async def open_connection(self, proxy, version):
        streams = await asyncio.open_connection(proxy, TLS_PORT, ssl=self.client_contexts[version],
                                                local_addr=(CALLER_ADDRESS, 0))
        connection = Connection(self, *streams, self.caller_queues)
        self.readers.append(asyncio.create_task(connection.read_messages()))
        return connection

    async def open_media_socket(self, call_id, host):
        """The socket stays open, so that it gets every late packet of its call."""
        _, media = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: MediaSocket(self.packets[call_id]), (host, 0))
        self.media_sockets.append(media)
        return media

    async def answer_call(self, call_id):
        def send_response(status, request, body=""):
            to_header = list_headers(request, b"To")[0].partition(";tag")[0] + ";tag=callee"
            connection.send_message(
                [f"SIP/2.0 {status}", *list_headers(request, b"Via|From|Call-ID|CSeq|Record-Route"),
                 to_header, f"Contact: <sip:{CALLEE_ADDRESS}:{TLS_PORT};transport=tls>"], body)

        queue = self.callee_queues[call_id]
        connection, invite = await receive_message(queue, b"INVITE")
        media = await self.open_media_socket(call_id, CALLEE_ADDRESS)
        send_response("200 OK", invite, media.format_sdp())
        await receive_message(queue, b"ACK")
        await media.send_audio(invite, self.packet_count)
        connection, bye = await receive_message(queue, b"BYE")
        send_response("200 OK", bye)

    async def place_call(self, call_id, connection):
        def send_request(method, number, headers, body=""):
            local = "{}:{}".format(*connection.ends[0])
            connection.send_message(
                [f"{method} sip:callee@{CALLEE_ADDRESS}:{TLS_PORT};transport=tls SIP/2.0", "Max-Forwards: 70",
                 f"Via: SIP/2.0/TLS {local};branch=z9hG4bK{os.urandom(8).hex()}", f"Call-ID: {call_id}",
                 f"From: <sip:13125550101@example.com>;tag={tag}", f"CSeq: {number} {method}",
                 f"Contact: <sip:{local};transport=tls>", *headers], body)

        tag, queue = os.urandom(8).hex(), self.caller_queues[call_id]
        media = await self.open_media_socket(call_id, CALLER_ADDRESS)
        send_request("INVITE", 1, ["To: <sip:442079460000@example.com>"], media.format_sdp())
        _, answer = await receive_message(queue, b"SIP/2.0 200")
        routes = [line.removeprefix("Record-") for line in reversed(list_headers(answer, b"Record-Route"))]
        send_request("ACK", 1, routes + list_headers(answer, b"To"))
        await media.send_audio(answer, self.packet_count)
        send_request("BYE", 2, routes + list_headers(answer, b"To"))
        await receive_message(queue, b"SIP/2.0 200")

    async def run_call(self, call_id, proxy, version, trunk):
        connection = trunk or await self.open_connection(proxy, version)
        await asyncio.gather(self.answer_call(call_id), self.place_call(call_id, connection))
        if not trunk:
            connection.writer.close()

    def close_media_sockets(self):
        while self.media_sockets:
            self.media_sockets.pop().transport.close()

    async def start_callee(self):
        async def accept_connection(*streams):
            await Connection(self, *streams, self.callee_queues).read_messages()

        return await asyncio.start_server(accept_connection, CALLEE_ADDRESS, TLS_PORT,
                                          ssl=create_contexts(self.certificate)[1])

    async def run_calls(self, proxies_by_call_id, interval_seconds):
        server = await self.start_callee()
        trunks = {(proxy, version): await self.open_connection(proxy, version)
                  for proxy in set(proxies_by_call_id.values()) for version in TLS_VERSIONS}
        calls = []
        for index, (call_id, proxy) in enumerate(proxies_by_call_id.items()):
            version = TLS_VERSIONS[index // 2 % 2]
            trunk = trunks[proxy, version] if index % 3 else None
            calls.append(asyncio.create_task(self.run_call(call_id, proxy, version, trunk)))
            self.started_call_count += 1
            await asyncio.sleep(interval_seconds)
        await asyncio.gather(*calls)
        server.close()
        self.close_media_sockets()
