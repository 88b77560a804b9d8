"""Runs `callcap split` on a proxy whose caller uses TLS, and which sends no HEP copies."""

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture, format_sdp
from synthetic_call import START_SECONDS
from test_split_cases import parse_time_us, split_manifests

TLS_CALLEE = "198.19.0.4"
END_SECONDS = 70


class ProxiedCall:
    def __init__(self, session_id="call-1", has_tls_records=True):
        self.capture = LabelledCapture()
        self.names = {"call-id": session_id, "from-tag": "caller-tag"}
        self.incoming, self.outgoing = (
            Dialog(self.capture, "a", *hosts, "call-1", "caller-tag", "callee-tag", uses_tls=True,
                   has_tls_records=has_tls_records) for hosts in ((CALLER, SERVER), (SERVER, TLS_CALLEE)))
        self.incoming.send_invite(0, (CALLER, 4000))

    def send_command(self, time, command, media=None, relay_media=None, **fields):
        sdp = {"sdp": format_sdp(media)} if media else {}
        self.capture.send_ng("a", time, {"command": command} | sdp | self.names | fields, relay_media)

    def send_offer(self):
        self.send_command(0.005, "offer", (CALLER, 4000), (RELAY, 6002))

    def send_failed_attempt(self, status):
        attempt = Dialog(self.capture, "a", SERVER, CALLEE, "call-1", "caller-tag",
                         previous_hop=self.incoming)
        attempt.send_invite(0.01, (RELAY, 6002))
        attempt.send_message(0.1, "INVITE", status)

    def send_conversation(self, answer_time):
        self.outgoing.send_invite(0.11, (RELAY, 6002))
        self.outgoing.send_answer(answer_time, (TLS_CALLEE, 4000))
        self.send_command(answer_time + 0.005, "answer", (TLS_CALLEE, 4000), (RELAY, 6000),
                          **{"to-tag": "callee-tag"})
        self.incoming.send_answer(answer_time + 0.01, (RELAY, 6000))
        self.capture.send_audio("a", answer_time + 0.1, END_SECONDS, (CALLER, 4000), (RELAY, 6000),
                                (RELAY, 6002), (TLS_CALLEE, 4000))
        self.incoming.send_bye(END_SECONDS)
        self.send_command(END_SECONDS + 0.005, "delete")

    def split_call(self, directory):
        """Returns the manifest, and the time range of its gaps in seconds."""
        self.capture.write_case(directory, allow_gaps=True)
        [manifest] = split_manifests(directory / "input", directory / "calls")
        assert {(gap["node"], gap["reason"]) for gap in manifest["gaps"]} == {("server", "encrypted")}
        return manifest, (min(get_seconds(gap["start"]) for gap in manifest["gaps"]),
                          max(get_seconds(gap["end"]) for gap in manifest["gaps"]))


def get_seconds(text):
    return parse_time_us(text) / 1e6 - START_SECONDS


@pytest.mark.parametrize("has_tls_records", [True, False])
@pytest.mark.parametrize("answer_time", [0.2, 55])
@pytest.mark.parametrize(("session_id", "status"), [("call-1", None), ("call-1", 503), ("call-1", 486),
                                                    ("masked-1", 503)])
def test_answered_call_lasts_as_long_as_its_relay_session(session_id, status, answer_time, has_tls_records,
                                                          tmp_path):
    call = ProxiedCall(session_id, has_tls_records)
    call.send_offer()
    if status:
        call.send_failed_attempt(status)
    call.send_conversation(answer_time)
    manifest, (gap_start, gap_end) = call.split_call(tmp_path)
    assert (manifest["final_status"], manifest["end_reason"], manifest["findings"]) == (0, "relay_delete", [])
    assert get_seconds(manifest["end"]) == pytest.approx(END_SECONDS, abs=0.1)
    assert -5 < gap_start < 0 and END_SECONDS + 1 < gap_end < END_SECONDS + 40
    assert manifest["packet_count"] == sum(label == "a" for frames in call.capture.frames.values()
                                           for _, _, label in frames)


@pytest.mark.parametrize("has_relay", [True, False])
@pytest.mark.parametrize("failure_time", [None, 0.2, 20])
def test_status_of_a_failed_attempt_counts_unless_tls_follows(failure_time, has_relay, tmp_path):
    call = ProxiedCall()
    call.send_failed_attempt(503)
    if failure_time:
        call.outgoing.send_invite(0.11, (RELAY, 6002))
        call.outgoing.send_message(failure_time, "INVITE", 486)
    end = failure_time or 0.1
    if has_relay:
        call.send_offer()
        call.send_command(end + 0.005, "delete")
    call.incoming.send_message(end + 0.01, "INVITE", 486 if failure_time else 503)
    manifest, (_, gap_end) = call.split_call(tmp_path)
    assert manifest["final_status"] == (0 if failure_time else 503)
    assert gap_end > (3600 if failure_time and not has_relay else end + 1)


@pytest.mark.parametrize(("tls_port", "arguments"), [(5061, []), (5081, ["--sip-tls-port", "5071,5081"])])
@pytest.mark.parametrize("has_tls_attempt", [True, False])
def test_failed_attempt_between_plain_hops_gives_a_gap(has_tls_attempt, tls_port, arguments, tmp_path):
    capture, names = LabelledCapture(), ("call-1", "caller-tag", "callee-tag")
    incoming = Dialog(capture, "a", CALLER, SERVER, *names)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, *names, previous_hop=incoming)
    encrypted = Dialog(capture, "a", SERVER, TLS_CALLEE, *names, uses_tls=True, has_tls_records=True,
                       tls_port=tls_port)
    # Without the attempt, the records are those of another call, and lie outside the pause.
    start = 0.01 if has_tls_attempt else 1
    encrypted.send_invite(start, (CALLER, 4000))
    encrypted.send_message(start + 0.3, "INVITE", 503)
    incoming.send_invite(0, (CALLER, 4000))
    outgoing.send_invite(0.32, (CALLER, 4000))
    outgoing.send_message(2, "INVITE", 486)
    incoming.send_message(2.01, "INVITE", 486)
    capture.write_case(tmp_path, allow_gaps=True)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "calls", *arguments)
    assert manifest["final_status"] == 486
    assert {gap["reason"] for gap in manifest["gaps"]} == ({"encrypted"} if has_tls_attempt else set())
