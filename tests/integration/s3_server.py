"""A real S3 service, Ceph's radosgw, and an HTTPS proxy that injects delays and faults in front of it."""

import contextlib
import http.client
import http.server
import ssl
import threading
import time
import uuid

import boto3
import botocore.config
from voice_stack.hosts import create_host

from tools.harness.namespaces import enter_namespace
from tools.harness.processes import CALLCAP, run_command, wait_until

GATEWAY_PORT = 7480
PROXY_PORT = 7481
ACCESS_KEY_ID = "CALLCAPTEST"
SECRET_ACCESS_KEY = "test/secret+key:1"
CEPH_CONFIG = """
[global]
fsid = {fsid}
mon host = v2:127.0.0.1:3300
public addr = 127.0.0.1
auth cluster required = none
auth service required = none
auth client required = none
ms mon client mode = crc
run dir = {directory}
admin socket =
crash dir = {directory}
log file =
mon cluster log to file = false
mon data = {directory}/mon
mon data avail crit = 0
osd data = {directory}/osd
osd objectstore = memstore
memstore device bytes = 4G
osd pool default size = 1
osd pool default pg num = 1
osd pool default pgp num = 1
osd crush chooseleaf type = 0
paxos propose interval = 0.05
rgw data = {directory}
rgw frontends = beast endpoint=127.0.0.1:{port}
rgw override bucket index max shards = 1
"""


class S3Server:
    def __init__(self, stack, directory):
        self.host = host = create_host(stack, directory / "ceph")
        config = host.directory / "ceph.conf"
        config.write_text(CEPH_CONFIG.format(fsid=uuid.uuid4(), directory=host.directory, port=GATEWAY_PORT))
        (host.directory / "osd").mkdir()
        host.run_command("ceph-mon", "-c", config, "-i", "a", "--mkfs")
        host.start_command("mon", "ceph-mon", "-c", config, "-i", "a", "-d")
        osd_id = uuid.uuid4()
        host.run_command("ceph", "-c", config, "osd", "new", osd_id)
        host.run_command("ceph-osd", "-c", config, "-i", 0, "--mkfs", "--osd-uuid", osd_id)
        host.start_command("osd", "ceph-osd", "-c", config, "-i", 0, "-d")
        host.run_command("radosgw-admin", "-c", config, "user", "create", "--uid=test", "--display-name=test",
                         "--access-key", ACCESS_KEY_ID, "--secret-key", SECRET_ACCESS_KEY)
        host.start_command("gateway", "radosgw", "-c", config, "-d")
        host.wait_for_port(GATEWAY_PORT)
        self.client = boto3.client(
            "s3", endpoint_url=f"http://127.0.0.1:{GATEWAY_PORT}", aws_access_key_id=ACCESS_KEY_ID,
            aws_secret_access_key=SECRET_ACCESS_KEY, config=botocore.config.Config(proxies={}))
        self.credentials = directory / "s3-credentials"
        run_command(CALLCAP, "init", self.credentials)
        run_command(CALLCAP, "issue-certificate", "--credentials", self.credentials, "--name", "s3",
                    "--address", "127.0.0.1", "--output-directory", self.credentials / "server")
        wait_until(lambda: self.call_api("list_buckets"), "radosgw answers")

    def call_api(self, operation, **parameters):
        with enter_namespace(self.host.namespace):
            return getattr(self.client, operation)(**parameters)

    def list_objects(self, bucket):
        with enter_namespace(self.host.namespace):
            pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=bucket)
            return [entry for page in pages for entry in page.get("Contents", [])]

    def get_node_options(self, bucket, secret=SECRET_ACCESS_KEY):
        return [f"--object-store=https://127.0.0.1:{PROXY_PORT}/{bucket}/site-1",
                f"--object-store-access-key-id={ACCESS_KEY_ID}", f"--object-store-secret-access-key={secret}",
                f"--object-store-ca-file={self.credentials}/ca.pem"]


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self):
        proxy = self.server.proxy
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(proxy.delay_seconds)
        proxy.requests.append((self.command, self.path))
        fault = proxy.choose_fault(self.command, self.path)
        if fault:
            status, code = fault
            self.send_answer(status, [], f"\n  <Error><Code>{code}</Code></Error>".encode())
            return
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", GATEWAY_PORT)) as connection:
            with enter_namespace(proxy.s3.host.namespace):
                connection.connect()
            del self.headers["Expect"]
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            headers = [item for item in response.getheaders() if item[0].lower() in ("etag", "content-range")]
            self.send_answer(response.status, headers, response.read())

    def send_answer(self, status, headers, body):
        self.send_response(status)
        for name, value in [*headers, ("Content-Length", len(body))]:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass

    do_GET = do_PUT = do_POST = do_DELETE = forward_request


class ProxyServer(http.server.ThreadingHTTPServer):
    request_queue_size = 256


class S3Proxy:
    """`choose_fault(method, path)` may return a status and an error code, which then answer the request."""

    def __init__(self, stack, s3):
        self.stack, self.s3 = stack, s3
        self.delay_seconds = 0
        self.choose_fault = lambda method, path: None
        self.requests = []
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        directory = s3.credentials / "server"
        self.tls_context.load_cert_chain(directory / "cert.pem", directory / "key.pem")

    def listen_in_namespace(self, namespace):
        with enter_namespace(namespace):
            server = self.stack.enter_context(ProxyServer(("127.0.0.1", PROXY_PORT), ProxyHandler))
        server.socket = self.tls_context.wrap_socket(server.socket, True, do_handshake_on_connect=False)
        server.proxy = self
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.stack.callback(server.shutdown)
