"""Opens sockets in the network namespace of an endpoint."""

import collections
import ctypes
import os
import socket

from tests.carrier.topology import ENDPOINTS, FIRST_MEDIA_PORTS, MEDIA_PORT_COUNT

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
# With the order "least_recent", a port is reused once this many others are free.
SPARE_PORT_COUNT = 4


def enter_namespace(descriptor):
    if LIBC.setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns failed")


class SocketFactory:
    """Each of `worker_count` processes has its own SIP port and its own share of the media ports."""

    def __init__(self, name, namespace, worker_index, worker_count):
        self.endpoint, self.sip_port = ENDPOINTS[name], 5060 + 2 * worker_index
        self.namespace = os.open(f"/run/netns/{namespace}", os.O_RDONLY)
        offset = MEDIA_PORT_COUNT // 2 // worker_count * 2 * worker_index
        self.next_ports = {fault: port + offset for fault, port in FIRST_MEDIA_PORTS.items()}
        self.free_ports = collections.defaultdict(list)

    def open_socket(self, socket_type, address, port):
        """Leaves the calling thread in the endpoint's namespace."""
        enter_namespace(self.namespace)
        result = socket.socket(socket.AF_INET, socket_type)
        result.setblocking(False)
        result.bind((address, port))
        return result

    def open_media_sockets(self, fault):
        """Returns an RTP and an RTCP socket, in the port range of `fault` if it has one."""
        fault = fault if fault in FIRST_MEDIA_PORTS else None
        free_ports, order = self.free_ports[FIRST_MEDIA_PORTS[fault]], self.endpoint.port_order
        if len(free_ports) > (SPARE_PORT_COUNT if order == "least_recent" else 0):
            port = {"least_recent": free_ports[0], "most_recent": free_ports[-1], "lowest": min(free_ports)}[
                order
            ]
            free_ports.remove(port)
        else:
            port = self.next_ports[fault]
            self.next_ports[fault] += 2
        return [
            self.open_socket(socket.SOCK_DGRAM, self.endpoint.media_address, port + offset)
            for offset in (0, 1)
        ]

    def close_media_sockets(self, sockets):
        port = sockets[0].getsockname()[1]
        self.free_ports[port - port % MEDIA_PORT_COUNT].append(port)
        for media_socket in sockets:
            media_socket.close()
