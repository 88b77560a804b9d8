"""The fields of an Ethernet frame with an IPv4 header without options."""

import socket

from tests.carrier.topology import NG_PORT

ICMP, TCP, UDP = 1, 6, 17
IP_OFFSET, PROTOCOL_OFFSET, UDP_PAYLOAD_OFFSET = 14, 23, 42


def get_source(frame):
    return socket.inet_ntoa(frame[26:30]), int.from_bytes(frame[34:36])


def get_destination(frame):
    return socket.inet_ntoa(frame[30:34]), int.from_bytes(frame[36:38])


def has_more_fragments(frame):
    return frame[20] & 0x20


def is_later_fragment(frame):
    return frame[21] or frame[20] & 0x1F


def get_datagram_key(frame):
    """Returns the IP ID, the protocol and the addresses."""
    return frame[18:20], frame[PROTOCOL_OFFSET], frame[26:34]


def get_quoted_frame(icmp_frame):
    """Returns the packet that an ICMP error quotes, after 14 bytes that stand for an Ethernet header."""
    return icmp_frame[UDP_PAYLOAD_OFFSET - IP_OFFSET:]


def get_tcp_payload(frame):
    return frame[34 + (frame[46] >> 4) * 4:]


def get_protocol_name(frame):
    if frame[PROTOCOL_OFFSET] == ICMP:
        return "icmp"
    if is_later_fragment(frame):
        return "fragment"
    lowest_port = min(get_source(frame)[1], get_destination(frame)[1])
    if 5060 <= lowest_port < 5100:
        return "sip"
    if frame[PROTOCOL_OFFSET] != UDP:
        return "other"
    if lowest_port == NG_PORT:
        return "ng"
    if frame[UDP_PAYLOAD_OFFSET] >> 6 != 2:
        return "udp"
    return "rtcp" if 200 <= frame[UDP_PAYLOAD_OFFSET + 1] <= 207 else "rtp"
