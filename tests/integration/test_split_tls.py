"""Runs `callcap split` on SIP over TLS, with keys, with HEP copies and with both."""

import ssl

import pytest
from capture_files import read_pcapng
from labelled_capture import CALLEE, CALLER, SERVER, Dialog
from test_real_stack import run_split
from tls_capture import TlsCapture, count_decoded_packets, is_in_gap, read_derived_messages

OTHER_CALLER, OTHER_CALLEE = "198.19.0.11", "198.19.0.13"
RTP_PACKET_COUNT = 400


def add_call(capture, call, start, port, caller=CALLER, callee=CALLEE, failed_callee=None):
    """The server is a proxy that relays the media."""
    incoming = Dialog(capture, call, caller, SERVER)
    identity = {"call_id": incoming.call_id, "from_tag": incoming.from_tag, "previous_hop": incoming}
    outgoing = Dialog(capture, call, SERVER, callee, to_tag=incoming.to_tag, **identity)
    ends = (caller, port), (SERVER, port + 2), (SERVER, port + 4), (callee, port)
    incoming.send_invite(start, ends[0])
    if failed_callee:
        failed = Dialog(capture, call, SERVER, failed_callee, **identity)
        failed.send_invite(start + 0.01, ends[2])
        failed.send_message(start + 0.02, "INVITE", 503)
        failed.send_message(start + 0.03, "ACK")
    outgoing.send_invite(start + 0.1, ends[2])
    outgoing.send_answer(start + 0.5, ends[3])
    incoming.send_answer(start + 0.51, ends[1])
    capture.send_audio(call, start + 0.6, start + 2.6, *ends)
    incoming.send_bye(start + 3)
    outgoing.send_bye(start + 3.005)


def make_capture(directory, port=5061):
    """The calls a and b share their connections, and c has others."""
    capture = TlsCapture(directory, port)
    add_call(capture, "a", 0, 10000)
    add_call(capture, "b", 1.0003, 10010)
    add_call(capture, "c", 10, 10020, OTHER_CALLER, OTHER_CALLEE)
    return capture


def assert_tshark_decodes_call(capture, call, path):
    message_count = len(capture.list_messages(call))
    assert count_decoded_packets(path, "sip && tcp && !tcp.analysis.flags") == message_count
    assert count_decoded_packets(path, "rtp") == RTP_PACKET_COUNT


@pytest.mark.parametrize("version, port, uses_websocket", [
    (ssl.TLSVersion.TLSv1_2, 5061, False), (ssl.TLSVersion.TLSv1_3, 5061, False),
    (ssl.TLSVersion.TLSv1_3, 443, True)])
def test_dump_has_the_decrypted_messages_of_its_call(tmp_path, version, port, uses_websocket):
    capture = make_capture(tmp_path, port)
    capture.encrypt_messages(version, uses_websocket=uses_websocket)
    calls, warnings = capture.split_calls("--tls-key-log", capture.key_log, "--sip-tls-port", port)
    assert (sorted(calls), warnings) == (["a", "b", "c"], "")
    for call, (manifest, path) in calls.items():
        messages = capture.list_messages(call)
        assert (manifest["gaps"], manifest["findings"]) == ([], [])
        assert read_derived_messages(path, "derived-tls") == messages
        assert len(list(read_pcapng(path))) == manifest["packet_count"] == len(messages) + RTP_PACKET_COUNT
    assert_tshark_decodes_call(capture, "a", calls["a"][1])


def test_hep_copies_are_packets_that_tshark_decodes(tmp_path):
    capture = make_capture(tmp_path)
    capture.add_hep_copies()
    assert read_derived_messages(capture.split_calls()[0]["a"][1], "derived-hep") == []
    _, path = capture.split_calls("--derive-hep")[0]["a"]
    assert [message[1:] for message in read_derived_messages(path, "derived-hep")] == [
        message[1:] for message in capture.list_messages("a")]
    assert_tshark_decodes_call(capture, "a", path)


def test_reader_of_the_tests_refuses_a_derived_message_without_its_hep_copy(tmp_path):
    capture = make_capture(tmp_path)
    capture.add_hep_copies()
    manifest, path = capture.split_calls("--derive-hep")[0]["a"]
    assert len(list(read_pcapng(path))) == manifest["packet_count"]
    [own_id], [other_id] = capture.call_ids["a"], capture.call_ids["b"]
    path.write_bytes(other_id.encode().join(path.read_bytes().rsplit(own_id.encode(), 1)))
    with pytest.raises(AssertionError, match="has no HEP packet"):
        list(read_pcapng(path))


def test_message_with_key_and_hep_copy_appears_once(tmp_path):
    capture = make_capture(tmp_path)
    capture.add_hep_copies()
    capture.encrypt_messages(is_lost=lambda message: message.call == "b" and message.text.startswith(b"BYE"))
    calls, _ = capture.split_calls("--tls-key-log", capture.key_log)
    assert (calls["c"][0]["gaps"], read_derived_messages(calls["c"][1], "derived-hep")) == ([], [])
    assert [text[:3] for *_, text in read_derived_messages(calls["b"][1], "derived-hep")] == [b"BYE"] * 2
    for call in "b", "c":
        assert_tshark_decodes_call(capture, call, calls[call][1])


@pytest.mark.parametrize("lost_index", range(12))
def test_lost_message_is_in_a_gap_and_other_connections_have_none(tmp_path, lost_index):
    capture = make_capture(tmp_path)
    expected = capture.list_messages("b")
    lost_time, *lost = expected.pop(lost_index)
    capture.encrypt_messages(is_lost=lambda message: list(message[1:4]) == lost)
    calls, warnings = capture.split_calls("--tls-key-log", capture.key_log)
    assert "lacks a segment" in warnings
    assert read_derived_messages(calls["b"][1], "derived-tls") == expected
    assert is_in_gap(calls["b"][0], lost_time)
    assert read_derived_messages(calls["a"][1], "derived-tls") == capture.list_messages("a")
    assert calls["c"][0]["gaps"] == []


@pytest.mark.parametrize("has_key", [False, True])
def test_failed_attempt_without_any_readable_message_is_in_a_gap(tmp_path, has_key):
    capture = TlsCapture(tmp_path)
    add_call(capture, "a", 0, 10000, failed_callee=OTHER_CALLEE)
    add_call(capture, "b", 10, 10010, callee=OTHER_CALLEE if has_key else CALLEE)
    hidden = [message for message in capture.messages
              if message.call == "a" and OTHER_CALLEE in (message.source[0], message.destination[0])]
    capture.encrypt_messages(ssl.TLSVersion.TLSv1_2, is_lost=lambda message: has_key and message in hidden)
    if not has_key:
        remove_key(capture, 1)
    manifest, path = capture.split_calls("--tls-key-log", capture.key_log)[0]["a"]
    missing = set(capture.list_messages("a")) - set(read_derived_messages(path, "derived-tls"))
    assert [is_in_gap(manifest, time) for time, *_ in missing] == [True] * len(hidden)


@pytest.mark.parametrize("delay_seconds", [0.1, 5, 40])
@pytest.mark.parametrize("has_key", [False, True])
def test_hidden_call_stays_out_of_the_previous_dump_on_its_ports(tmp_path, has_key, delay_seconds):
    capture = TlsCapture(tmp_path)
    add_call(capture, "a", 0, 10000)
    add_call(capture, "b", 3 + delay_seconds, 10000)
    if has_key:
        capture.encrypt_messages(is_lost=lambda message: message.time > 2.9)
    else:
        capture.encrypt_messages(rekey_time=2.9)
    manifest, path = capture.split_calls("--tls-key-log", capture.key_log)[0]["a"]
    assert manifest["packet_count"] == len(read_derived_messages(path, "derived-tls")) + RTP_PACKET_COUNT


def test_peer_without_key_and_calls_costs_other_calls_nothing(tmp_path):
    capture = TlsCapture(tmp_path)
    add_call(capture, "a", 0, 10000)
    add_call(capture, "b", 4, 10000)
    for index in range(100):
        capture.send_udp("", index / 10 - 1, (OTHER_CALLER, 5060), (SERVER, 5060), b"\r\n\r\n")
    capture.encrypt_messages(ssl.TLSVersion.TLSv1_2)
    remove_key(capture, 0)
    calls, warnings = capture.split_calls("--tls-key-log", capture.key_log)
    assert OTHER_CALLER in warnings
    assert [(manifest["gaps"], manifest["packet_count"]) for manifest, _ in calls.values()] == [
        ([], 12 + RTP_PACKET_COUNT)] * 2


def remove_key(capture, connection_index):
    lines = [line for line in capture.key_log.read_text().splitlines() if line.startswith("CLIENT_RANDOM")]
    del lines[connection_index]
    capture.key_log.write_text("\r\n".join(lines))


@pytest.mark.parametrize("connection_index", [0, 1])
def test_missing_key_is_a_gap_in_the_calls_of_its_connection(tmp_path, connection_index):
    capture = make_capture(tmp_path)
    capture.encrypt_messages(ssl.TLSVersion.TLSv1_2)
    remove_key(capture, connection_index)
    calls, warnings = capture.split_calls("--tls-key-log", capture.key_log)
    assert "no key log has a key" in warnings and (CALLER, CALLEE)[connection_index] in warnings
    for call in "a", "b":
        manifest, path = calls[call]
        missing = set(capture.list_messages(call)) - set(read_derived_messages(path, "derived-tls"))
        assert [is_in_gap(manifest, time) for time, *_ in missing] == [True] * 6
    assert calls["c"][0]["gaps"] == []


def test_unreadable_key_log_is_an_error(tmp_path):
    capture = make_capture(tmp_path)
    capture.write_case(tmp_path, allow_gaps=False)
    result = run_split(tmp_path / "input", tmp_path / "calls", "--tls-key-log", tmp_path / "absent")
    assert result.returncode == 1 and b"absent: No such file" in result.stderr
