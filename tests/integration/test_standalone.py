"""Runs a standalone node with the commands of docs/operator/deployment.md, outside the checkout."""

import contextlib
import functools
import json
import shutil
import signal
import struct
import sys
import time

import pytest
from manual import get_code_blocks
from test_split_cases import parse_time_us
from voice_stack.direct_calls import CALLEE_ADDRESS, CALLER_ADDRESS, DirectCalls
from voice_stack.hosts import create_host

from tools.harness.processes import BUILD_DIRECTORY, CALLCAP, run_command, wait_until

pytestmark = pytest.mark.live

NOT_YET_SEALED = 3
NOT_CAPTURED = 5
SEND_FILE_OVER_TCP = ("import socket, sys; "
                      "socket.create_connection((sys.argv[1], 9060), 60).sendfile(open(sys.argv[2], 'rb'))")
INVITE = (b"INVITE sip:102@example.com SIP/2.0\r\nVia: SIP/2.0/UDP 127.0.0.1;branch=z9hG4bK1\r\n"
          b"Call-ID: after-recreation\r\nCSeq: 1 INVITE\r\nFrom: <sip:101@example.com>;tag=a\r\n"
          b"To: <sip:102@example.com>\r\nContent-Length: 0\r\n\r\n")
SEND_INVITE = f"import socket; socket.socket(type=socket.SOCK_DGRAM).sendto({INVITE!r}, ('127.0.0.1', 5060))"


def encode_hep(source, destination, payload):
    chunks = {1: b"\x02", 2: b"\x06", 3: bytes([198, 18, 8, source]), 4: bytes([198, 18, 8, destination]),
              7: b"\x13\xc5", 8: b"\x13\xc5", 11: b"\x01", 15: payload}
    body = b"".join(struct.pack("!3H", 0, kind, 6 + len(value)) + value for kind, value in chunks.items())
    return b"HEP3" + struct.pack("!H", 6 + len(body)) + body


def send_rejected_call_as_hep(host, call_id):
    headers = (f"\r\nVia: SIP/2.0/TLS 198.18.8.1;branch=z9hG4bK1\r\nCall-ID: {call_id}\r\nCSeq: 1 INVITE\r\n"
               "From: <sip:101@198.18.8.1>;tag=a\r\nContent-Length: 0\r\nTo: <sip:102@198.18.8.2>")
    # More than the socket buffers hold, so the call arrives only if the node reads the connection.
    keep_alive = b"OPTIONS sip:198.18.8.2 SIP/2.0\r\nSubject: " + b"x" * 1000 + b"\r\n\r\n"
    padding = encode_hep(1, 2, keep_alive) * 8000
    (host.directory / "hep").write_bytes(
        padding + encode_hep(1, 2, f"INVITE sip:102@198.18.8.2 SIP/2.0{headers}\r\n\r\n".encode())
        + encode_hep(2, 1, f"SIP/2.0 486 Busy Here{headers};tag=b\r\n\r\n".encode()))
    host.run_command(sys.executable, "-c", SEND_FILE_OVER_TCP, CALLEE_ADDRESS, host.directory / "hep")


def prepare_node_command(host):
    """Runs the manual's setup, and returns its command that starts the node."""
    (host.directory / "build").symlink_to(BUILD_DIRECTORY)
    [script] = get_code_blocks("Without the package")
    setup, program, options = script.rpartition("build/callcap")
    assert host.start_command("setup", "sh", "-ec", setup).wait() == 0
    return f"exec {program}{options.rstrip()} --bpf-directory {host.mount_bpf_filesystem()}"


def get_client_environment(host):
    return {"CALLCAP_URL": "https://127.0.0.1:7443",
            "CALLCAP_FINAL_SEAL": "1",
            "CALLCAP_CA_FILE": f"{host.directory}/credentials/ca.pem",
            "CALLCAP_TOKEN": (host.directory / "credentials/admin.token").read_text()}


def read_node_status(run_client):
    return json.loads(run_client("status", "--json").stdout)["nodes"][0]


def remove_disk_key(key_file):
    """Leaves the file as `callcap join` writes it."""
    key_file.write_text(key_file.read_text().partition("-----BEGIN CALLCAP DISK KEY")[0])


def replace_credentials(host, keeps_directory):
    output_directory = host.directory / "issued"
    run_command(CALLCAP, "issue-certificate", "--credentials", host.directory / "credentials", "--name",
                "standalone", "--address", "127.0.0.1", "--output-directory", output_directory)
    if not keeps_directory:
        shutil.rmtree(host.directory / "node")
    shutil.copytree(output_directory, host.directory / "node", dirs_exist_ok=True)


def test_standalone_node_captures_calls_across_restarts(tmp_path):
    with contextlib.ExitStack() as stack:
        host = create_host(stack, tmp_path / "standalone")
        calls = DirectCalls(host)
        command = (f"{prepare_node_command(host)} --hep-listen {CALLEE_ADDRESS}:9060 "
                   f"--hep-sender {CALLER_ADDRESS}")
        run_client = functools.partial(host.run_command, CALLCAP, environment=get_client_environment(host))
        remove_disk_key(host.directory / "node/key.pem")

        node = host.start_command("node", "sh", "-c", command)
        host.wait_for_port(7443)
        wait_until(lambda: "1 of 1 nodes ready" in run_client("status").stdout, "the node is ready")
        calls.start_call(talk_ms=10_000)
        for signal_number, expected_exit_code in (signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL):
            replace_credentials(host, keeps_directory=signal_number == signal.SIGKILL)
            node.send_signal(signal_number)
            assert node.wait(timeout=60) == expected_exit_code
            node = host.start_command("node", "sh", "-c", command)
            host.wait_for_port(7443)
        send_rejected_call_as_hep(calls.caller, "hep-over-tcp")

        calls.assert_dumps_match_tcpdump(run_client)
        run_client("fetch", "hep-over-tcp", "--wait", "-o", tmp_path / "hep.pcapng")
        assert "486 Busy Here" in run_client("show", "hep-over-tcp").stdout

        # From now on, a restart can lose the messages of the TCP sender.
        earlier_outages = read_node_status(run_client)["outages"]
        node.terminate()
        node.wait(timeout=60)
        host.start_command("node", "sh", "-c", command)
        host.wait_for_port(7443)
        wait_until(lambda: len(read_node_status(run_client)["outages"]) > len(earlier_outages),
                   "the restart is an outage")


def test_first_hep_connection_during_a_restart_is_in_an_outage(tmp_path):
    with contextlib.ExitStack() as stack:
        host = create_host(stack, tmp_path / "standalone")
        sender = DirectCalls(host).caller
        command = (f"{prepare_node_command(host)} --hep-listen {CALLEE_ADDRESS}:9060 "
                   f"--hep-sender {CALLER_ADDRESS}")
        run_client = functools.partial(host.run_command, CALLCAP, environment=get_client_environment(host))
        node = host.start_command("node", "sh", "-c", command)
        host.wait_for_port(7443)
        wait_until(lambda: "1 of 1 nodes ready" in run_client("status").stdout, "the node is ready")
        node.terminate()
        node.wait(timeout=60)

        refusal_time_us = time.time_ns() // 1000
        result = sender.run_command(sys.executable, "-c", SEND_FILE_OVER_TCP, CALLEE_ADDRESS, "/dev/null",
                                    exit_codes=[1])
        assert "ConnectionRefusedError" in result.stderr
        host.start_command("node", "sh", "-c", command)
        host.wait_for_port(7443)
        # The seal of a later call shows that the node has reported the time of the restart.
        send_rejected_call_as_hep(sender, "after-restart")
        run_client("fetch", "after-restart", "--wait", "-o", tmp_path / "hep.pcapng")

        assert any(parse_time_us(outage["start"]) <= refusal_time_us <= parse_time_us(outage["end"])
                   for outage in read_node_status(run_client)["outages"])


def test_node_starts_on_a_full_disk_and_opens_its_index_later(tmp_path):
    with contextlib.ExitStack() as stack:
        data_directory = tmp_path / "data"
        data_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", data_directory)
        stack.callback(run_command, "umount", "--lazy", data_directory)
        host = create_host(stack, tmp_path / "standalone")
        (host.directory / "data").symlink_to(data_directory)
        command = prepare_node_command(host).replace("eth0", "lo")
        run_client = functools.partial(host.run_command, CALLCAP, environment=get_client_environment(host),
                                       exit_codes=range(256))
        node = host.start_command("node", "sh", "-c", command)
        wait_until(lambda: "1 of 1 nodes ready" in run_client("status").stdout, "the node is ready")
        node.terminate()
        node.wait(timeout=60)

        run_command("mount", "-o", f"remount,size={shutil.disk_usage(data_directory).used}", data_directory)
        node = host.start_command("node", "sh", "-c", command)
        wait_until(lambda: node.poll() is not None or "cannot open the index" in run_client("status").stdout,
                   "the node reports its index")
        assert node.poll() is None
        host.run_command(sys.executable, "-c", SEND_INVITE)
        run_command("mount", "-o", "remount,size=256m", data_directory)
        # The node sheds the call if it has noticed that its store is full.
        expected_exit_codes = NOT_CAPTURED, NOT_YET_SEALED
        wait_until(lambda: run_client("show", "after-recreation").returncode in expected_exit_codes,
                   "the call from the time of the full disk is found")


def test_capture_resumes_in_a_recreated_namespace(tmp_path):
    with contextlib.ExitStack() as stack:
        host = create_host(stack, tmp_path / "standalone")
        voice = create_host(stack, tmp_path / "voice")
        command = prepare_node_command(host).replace("eth0", "lo")
        host.start_command("node", "sh", "-c",
                           f"{command} --interface-namespace /run/netns/{voice.namespace}")
        host.wait_for_port(7443)
        run_command("ip", "netns", "delete", voice.namespace)
        run_command("ip", "netns", "add", voice.namespace)
        voice.run_ip_commands("link set lo up")

        def is_call_found():
            voice.run_command(sys.executable, "-c", SEND_INVITE)
            result = host.run_command(CALLCAP, "show", "after-recreation", exit_codes=range(256),
                                      environment=get_client_environment(host))
            return result.returncode == NOT_YET_SEALED

        wait_until(is_call_found, "a call in the new namespace is found", 60)
