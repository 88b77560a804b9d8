"""SIP messages, transports and transactions for the endpoints."""

import asyncio
import contextlib
import re
import socket
from http import HTTPStatus

COMPACT_NAMES = {
    "Via": "v",
    "From": "f",
    "To": "t",
    "Call-ID": "i",
    "Contact": "m",
    "Content-Type": "c",
    "Content-Length": "l",
}
LONG_NAMES = {compact: name for name, compact in COMPACT_NAMES.items()}
REASONS = {
    100: "Trying",
    180: "Ringing",
    183: "Session Progress",
    481: "Call Does Not Exist",
    486: "Busy Here",
    487: "Request Terminated",
    488: "Not Acceptable Here",
    603: "Decline",
}
CONTENT_LENGTH = re.compile(rb"\n(?:Content-Length|l): *(\d+)")
RETRANSMISSION_INTERVALS = (0.5, 1, 2, 4)


class Message:
    def __init__(self, start_line, headers, body=""):
        self.start_line, self.headers, self.body = start_line, headers, body
        first, second, _ = start_line.split(" ", 2)
        self.status, self.uri = (int(second), None) if first == "SIP/2.0" else (None, second)
        sequence_number, self.method = self.get_header("CSeq").split()
        self.sequence_number = int(sequence_number)
        self.branch = re.search(r"branch=([^;,]+)", self.get_header("Via"))[1]
        # For a received message, the function that sends bytes back to its source.
        self.send_reply = None

    def get_headers(self, name):
        return [value for key, value in self.headers if key == name]

    def get_header(self, name):
        return next((value for key, value in self.headers if key == name), "")

    def get_tag(self, name):
        return self.get_header(name).partition(";tag=")[2]

    def encode(self, is_compact):
        headers = [
            *self.headers,
            *([("Content-Type", "application/sdp")] if self.body[:2] == "v=" else []),
            ("Content-Length", len(self.body)),
        ]
        lines = [
            f"{COMPACT_NAMES.get(name, name) if is_compact else name}: {value}" for name, value in headers
        ]
        return "\r\n".join([self.start_line, *lines, "", self.body]).encode()


def parse_message(data):
    head, _, body = data.decode().partition("\r\n\r\n")
    start_line, *lines = head.split("\r\n")
    fields = (line.partition(":") for line in lines)
    return Message(
        start_line, [(LONG_NAMES.get(name, name), value.strip()) for name, _, value in fields], body
    )


def find_message_end(stream, start):
    """Returns the offset after the message at `start`, or None if the message is incomplete."""
    head_end = stream.find(b"\r\n\r\n", start)
    if head_end < 0:
        return None
    end = head_end + 4 + int(CONTENT_LENGTH.search(stream, start)[1])
    return end if end <= len(stream) else None


def make_response(request, status, tag, headers=(), body=""):
    copied = [
        (name, f"{value};tag={tag}" if name == "To" and status > 100 and ";tag=" not in value else value)
        for name, value in request.headers
        if name in ("Via", "From", "To", "Call-ID", "CSeq") or name == "Record-Route" and 100 < status < 300
    ]
    return Message(
        f"SIP/2.0 {status} {REASONS.get(status) or HTTPStatus(status).phrase}", [*copied, *headers], body
    )


def make_hop_request(method, invite, to_header):
    """Returns the CANCEL of `invite`, or the ACK of its failure."""
    copied = [(name, value) for name, value in invite.headers if name in ("Via", "Route", "From", "Call-ID")]
    return Message(
        f"{method} {invite.uri} SIP/2.0",
        [*copied, ("To", to_header), ("CSeq", f"{invite.sequence_number} {method}")],
    )


async def wait_for_event(event, timeout_seconds):
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(event.wait(), timeout_seconds)
    return event.is_set()


async def retransmit_until(event, send):
    for interval in RETRANSMISSION_INTERVALS:
        if await wait_for_event(event, interval):
            return
        send()


class TcpConnection(asyncio.Protocol):
    def __init__(self, stack):
        self.stack, self.buffer = stack, b""

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.buffer += data
        while size := find_message_end(self.buffer, 0):
            message, self.buffer = self.buffer[:size], self.buffer[size:]
            self.stack.dispatch_message(message, self.transport.write)


class SipStack:
    """One endpoint's SIP port. All its calls share one TCP connection to each proxy."""

    def __init__(self, sockets):
        self.sockets, self.address = sockets, (sockets.endpoint.sip_address, sockets.sip_port)
        # Request handlers by To tag or, for a request without one, by called number.
        self.request_handlers = {}
        self.response_handlers, self.connections = {}, {}
        self.udp_socket = sockets.open_socket(socket.SOCK_DGRAM, *self.address)

    async def start_transports(self, proxy_addresses):
        loop = asyncio.get_running_loop()
        loop.add_reader(self.udp_socket, self.receive_datagram)
        await loop.create_server(
            lambda: TcpConnection(self), sock=self.sockets.open_socket(socket.SOCK_STREAM, *self.address)
        )
        for address in proxy_addresses:
            tcp_socket = self.sockets.open_socket(socket.SOCK_STREAM, self.address[0], 0)
            await loop.sock_connect(tcp_socket, (address, 5060))
            self.connections[address], _ = await loop.create_connection(
                lambda: TcpConnection(self), sock=tcp_socket
            )

    def receive_datagram(self):
        data, source = self.udp_socket.recvfrom(65536)
        self.dispatch_message(data, lambda reply: self.udp_socket.sendto(reply, source))

    def dispatch_message(self, data, send_reply):
        message = parse_message(data)
        message.send_reply = send_reply
        if message.status:
            handler = self.response_handlers.get((message.branch, message.method))
        else:
            handler = self.request_handlers.get(message.get_tag("To") or message.uri[4:].partition("@")[0])
        if handler:
            handler(message)

    def send_data(self, data, proxy_address, transport):
        if transport == "tcp":
            self.connections[proxy_address].write(data)
        else:
            self.udp_socket.sendto(data, (proxy_address, 5060))

    async def run_transaction(self, request, send_message, is_reliable, handle_response):
        """Returns the first final response, or None after a timeout. `handle_response` gets each one."""
        has_response, has_final_response, final_responses = asyncio.Event(), asyncio.Event(), []

        def receive_response(response):
            has_response.set()
            if response.status >= 300 and request.method == "INVITE":
                send_message(make_hop_request("ACK", request, response.get_header("To")))
            handle_response(response)
            if response.status >= 200:
                final_responses.append(response)
                has_final_response.set()

        self.response_handlers[request.branch, request.method] = receive_response
        send_message(request)
        await retransmit_until(has_response, lambda: is_reliable or send_message(request))
        await wait_for_event(has_final_response, 20 if has_response.is_set() else 1)
        return final_responses[0] if final_responses else None
