"""The client against mock API nodes whose answers arrive in another order than they were decided."""

import contextlib
import json
import os
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tools.harness.processes import CALLCAP, run_command

DUMP = os.urandom(4096)


@contextlib.contextmanager
def start_api_node(credentials_directory, handle_request):
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        do_GET = handle_request

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials_directory / "cert.pem", credentials_directory / "key.pem")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"https://127.0.0.1:{server.server_port}"
        server.shutdown()


def send_headers(request, status, headers):
    request.send_response(status)
    for name, value in headers.items():
        request.send_header(name, value)
    request.end_headers()


@pytest.mark.parametrize("status, state", [(409, "not_yet_sealed"), (404, "not_found")])
def test_refusal_of_another_node_does_not_end_a_download(tmp_path, status, state):
    credentials = tmp_path / "node"
    run_command(CALLCAP, "init", tmp_path / "ca")
    run_command(CALLCAP, "issue-certificate", "--credentials", tmp_path / "ca", "--name", "api",
                "--roles", "api", "--address", "127.0.0.1", "--output-directory", credentials)
    output_file = tmp_path / "call.pcapng"
    has_started, has_refused = threading.Event(), threading.Event()

    def send_dump(request):
        send_headers(request, 200, {"Content-Length": len(DUMP), "Callcap-Gap-Count": "0"})
        request.wfile.write(DUMP[:2048])
        has_started.set()
        has_refused.wait(30)
        time.sleep(0.5)
        request.wfile.write(DUMP[2048:])

    def send_refusal(request):
        has_started.wait(30)
        time.sleep(0.5)
        body = json.dumps({"state": state, "message": state}).encode()
        send_headers(request, status, {"Content-Length": len(body)})
        request.wfile.write(body)
        has_refused.set()

    with start_api_node(credentials, send_dump) as first, start_api_node(credentials, send_refusal) as second:
        run_command(CALLCAP, "fetch", "call", "--wait", "-o", output_file, environment={
            "CALLCAP_URL": f"{first},{second}", "CALLCAP_TOKEN": "token",
            "CALLCAP_CA_FILE": str(tmp_path / "ca/ca.pem")})
    assert has_refused.is_set()
    assert output_file.read_bytes() == DUMP
