"""Runs `callcap split` on dialogs that a further host continues on a TLS connection without a key."""

import pytest
from labelled_capture import CALLEE, CALLER, SERVER
from test_split_tls import RTP_PACKET_COUNT, add_call
from tls_capture import (
    Connection,
    TlsCapture,
    create_certificate,
    create_contexts,
    is_in_gap,
    read_derived_messages,
)

SECOND_HOST, PHONE = "198.19.0.21", "198.19.0.22"
MESSAGE_COUNT = 12
OWN_ROUTE = "Record-Route: <sips:proxy.example.test;lr>\r\n"


def add_headers(capture, source, destination, start_line, headers):
    for index, message in enumerate(capture.messages):
        if (message.source[0], message.destination[0]) == (source, destination) and \
                message.text.startswith(start_line):
            text = message.text.replace(b"Content-Type", headers.encode() + b"Content-Type")
            capture.messages[index] = message._replace(text=text)


def open_connection_without_key(capture, host):
    contexts = create_contexts(create_certificate(capture.directory))
    return Connection(capture.frames[SERVER], contexts, ((host, 40001), (SERVER, 5061)), -2)


def split_call_with_hidden_end(directory, *header_edits):
    """Hides a call's BYE and the next call on its ports. Returns its manifest and the time of that BYE."""
    capture = TlsCapture(directory)
    add_call(capture, "a", 0, 10000)
    add_call(capture, "b", 5, 10000)
    for edit in header_edits:
        add_headers(capture, *edit)
    hidden = [message for message in sorted(capture.messages) if message.time >= 3]
    bye_time = next(time for time, *_, text in capture.list_messages("a") if text.startswith(b"BYE"))
    capture.messages = [message for message in capture.messages if message not in hidden]
    capture.encrypt_messages()
    connection = open_connection_without_key(capture, SECOND_HOST)
    for message in hidden:
        connection.send_text(int(message.source[0] == SERVER), message.time, message.text)
    manifest, path = capture.split_calls("--tls-key-log", capture.key_log)[0]["a"]
    assert manifest["packet_count"] == len(read_derived_messages(path, "derived-tls")) + RTP_PACKET_COUNT
    return manifest, bye_time


@pytest.mark.parametrize("peer, start_line", [(CALLER, b"INVITE"), (CALLEE, b"SIP/2.0 200")])
@pytest.mark.parametrize("headers", [
    f"Contact: <sip:{SECOND_HOST}:5061;transport=tls>\r\n",
    f"m: <sip:a@b.invalid;maddr={SECOND_HOST}>\r\n",
    f"Record-Route: <sip:{SECOND_HOST};lr>\r\nContact: <sip:198.19.0.30>\r\n",
    "Contact: <sip:a@sbc.example.test>\r\n",
    "Record-Route: <sips:sbc.example.test;lr>\r\nContact: <sip:198.19.0.30>\r\n"])
def test_record_of_a_host_on_the_route_is_a_gap(tmp_path, peer, start_line, headers):
    manifest, bye_time = split_call_with_hidden_end(tmp_path, (peer, SERVER, start_line, headers))
    assert is_in_gap(manifest, bye_time)


def test_record_of_an_unknown_host_is_a_possible_gap(tmp_path):
    manifest, bye_time = split_call_with_hidden_end(tmp_path)
    assert is_in_gap({"gaps": manifest["gaps"] + manifest["possible_gaps"]}, bye_time)


@pytest.mark.parametrize("text, contact, has_possible_gaps", [
    (b"\r\n\r\n", "sbc.example.test", False),
    (b"REGISTER" + bytes(500), CALLER, True),
    (b"REGISTER" + bytes(500), "a@browser.invalid;transport=ws", True),
], ids=["keep-alive", "address", "invalid"])
def test_stale_connection_of_an_unrelated_phone_gives_no_gap(tmp_path, text, contact, has_possible_gaps):
    capture = TlsCapture(tmp_path)
    add_call(capture, "a", 0, 10000)
    add_call(capture, "b", 4, 10000)
    add_headers(capture, CALLER, SERVER, b"INVITE", f"Contact: <sip:{contact}>\r\n")
    add_headers(capture, SERVER, CALLEE, b"INVITE", OWN_ROUTE)
    add_headers(capture, CALLEE, SERVER, b"SIP/2.0 200", f"{OWN_ROUTE}Contact: <sip:{CALLEE}>\r\n")
    capture.encrypt_messages()
    connection = open_connection_without_key(capture, PHONE)
    for index in range(50):
        connection.send_text(0, index / 5 - 1, text)
    calls, _ = capture.split_calls("--tls-key-log", capture.key_log)
    results = [(manifest["gaps"], manifest["packet_count"], bool(manifest["possible_gaps"]))
               for manifest, _ in calls.values()]
    assert results == [([], MESSAGE_COUNT + RTP_PACKET_COUNT, has_possible_gaps)] * 2
