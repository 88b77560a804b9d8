"""An HTTPS client that times the downloads of dumps on one persistent connection."""

import ctypes
import http.client
import re
import ssl
import time
import urllib.parse
from collections.abc import Mapping

from tools.harness.cluster import get_call_path
from tools.harness.processes import HarnessError


def load_zstd() -> ctypes.CDLL:
    """Python 3.11 has no zstd module."""
    library = ctypes.CDLL("libzstd.so.1")
    library.ZSTD_findDecompressedSize.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    library.ZSTD_findDecompressedSize.restype = ctypes.c_longlong
    library.ZSTD_decompress.argtypes = [ctypes.c_char_p, ctypes.c_size_t] * 2
    library.ZSTD_decompress.restype = ctypes.c_size_t
    return library


class DumpClient:
    """`environment` has the variables of `callcap fetch`. One thread uses the client."""

    def __init__(self, url: str, environment: Mapping[str, str]) -> None:
        context = ssl.create_default_context(cafile=environment["CALLCAP_CA_FILE"])
        self._connection = http.client.HTTPSConnection(urllib.parse.urlsplit(url).netloc, context=context)
        self._headers = {"Authorization": f"Bearer {environment['CALLCAP_TOKEN']}", "Accept-Encoding": "zstd"}
        self._zstd = load_zstd()
        self._dump = ctypes.create_string_buffer(0)
        # The Server-Timing header of the last response.
        self.step_milliseconds: dict[str, float] = {}
        self.body_size = 0

    def time_fetch(self, call_id: str) -> tuple[int, float]:
        """Returns the HTTP status, and the seconds from the request to the last decompressed byte."""
        start = time.monotonic()
        self._connection.request("GET", get_call_path(call_id) + "/pcapng", None, self._headers)
        response = self._connection.getresponse()
        body = response.read()
        self.body_size = len(body)
        if response.getheader("Content-Encoding") == "zstd":
            self._decompress_body(body)
        steps = re.findall(r"(\w+);dur=([\d.]+)", response.getheader("Server-Timing", ""))
        self.step_milliseconds = {name: float(duration) for name, duration in steps}
        return response.status, time.monotonic() - start

    def _decompress_body(self, body: bytes) -> None:
        size = self._zstd.ZSTD_findDecompressedSize(body, len(body))
        if size > len(self._dump):
            self._dump = ctypes.create_string_buffer(size)
        if self._zstd.ZSTD_decompress(self._dump, len(self._dump), body, len(body)) != size:
            raise HarnessError(f"the response body of {len(body)} bytes is not a sequence of zstd frames")
