"""Runs `callcap split` on calls whose HEP copies are captured later than their other packets."""

import json
from pathlib import Path

import pytest
from labelled_capture import (CALLEE, CALLER, ON_TIME_SECONDS, RELAY, SERVER, Dialog, LabelledCapture,
                              format_sdp)
from test_split_cases import (EXPECTED_FAILURE, LabelledInput, assert_dumps_match_labels,
                              merge_expected_calls, split_manifests)

CALL_SECONDS = 5


def get_gap_reasons(manifest: dict) -> set[str]:
    return {gap["reason"] for gap in manifest["gaps"]}


def send_call(incoming: Dialog, outgoing: Dialog, start: int, media_host: str, has_bye: bool = True) -> None:
    capture, call, end = incoming.capture, incoming.call, start + CALL_SECONDS
    media = [(host, port + 10 * start)
             for host, port in ((CALLER, 4000), (media_host, 6000), (media_host, 6002), (CALLEE, 4000))]
    incoming.send_invite(start, media[0])
    outgoing.send_invite(start + 0.01, media[2])
    outgoing.send_answer(start + 1, media[3])
    incoming.send_answer(start + 1.01, media[1])
    capture.send_audio(call, start + 1.1, end, *media)
    if has_bye:
        incoming.send_bye(end)
        outgoing.send_bye(end + 0.02)
    if media_host == RELAY:
        names = {"call-id": incoming.call_id, "from-tag": incoming.from_tag}
        offer = {"command": "offer", "sdp": format_sdp(media[0])}
        answer = {"command": "answer", "sdp": format_sdp(media[3]), "to-tag": incoming.to_tag}
        capture.send_ng(call, start + 0.005, offer | names, media[2])
        capture.send_ng(call, start + 1.005, answer | names, media[1])
        capture.send_ng(call, end + 0.005, {"command": "delete"} | names)


@pytest.mark.parametrize("from_tag", ["", "constant-tag"])
@pytest.mark.parametrize(("delay", "pause", "has_bye"), [(2, 1, True), (20, 25, True), (28, 60, True),
                                                         (2, 60, False), (28, 60, False)])
def test_late_copies_keep_calls_with_one_call_id_apart(delay: int, pause: int, has_bye: bool, from_tag: str,
                                                       tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", CALL_SECONDS + pause):
        incoming = Dialog(capture, call, CALLER, SERVER, "constant-id", from_tag, hep_delay=delay)
        outgoing = Dialog(capture, call, SERVER, CALLEE, invite_headers="X-CID: constant-id\r\n")
        send_call(incoming, outgoing, start, SERVER, has_bye or call == "b")
    capture.assert_late_dumps(tmp_path, 2)


@pytest.mark.parametrize("clock_offset", [0, -4, 8, 20])
@pytest.mark.parametrize("delays", [(20, None), (None, 20)])
def test_call_that_ends_before_its_copies_arrive_is_linked(delays: tuple, clock_offset: int,
                                                           tmp_path: Path) -> None:
    capture = LabelledCapture()
    incoming = Dialog(capture, "a", CALLER, SERVER, "parent-1", hep_delay=delays[0])
    outgoing = Dialog(capture, "a", SERVER, CALLEE, invite_headers="X-CID: parent-1\r\n", hep_delay=delays[1])
    incoming.hep_clock_offset = outgoing.hep_clock_offset = clock_offset
    send_call(incoming, outgoing, 0, SERVER)
    is_delay_hidden = delays[1] == clock_offset
    capture.assert_late_dumps(tmp_path, 0 if is_delay_hidden else 1)


@pytest.mark.parametrize(("delay", "clock_offset"),
                         [(0.001, 0), (0.001, -2), (2, 0), (0.001, -20)])
@pytest.mark.parametrize("end", [10, 50])
def test_leg_that_follows_an_announcement_is_linked(delay: float, clock_offset: int, end: int,
                                                    tmp_path: Path) -> None:
    capture = LabelledCapture()
    incoming = Dialog(capture, "a", CALLER, SERVER, hep_delay=delay, hep_clock_offset=clock_offset)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, invite_headers=f"X-CID: {incoming.call_id}\r\n")
    media = (CALLER, 4000), (SERVER, 6000), (SERVER, 6002), (CALLEE, 4000)
    incoming.send_invite(0, media[0])
    incoming.send_answer(0.1, media[1])
    capture.send_audio("a", 0.2, 6, *media[:2])
    outgoing.send_invite(5, media[2])
    outgoing.send_answer(6, media[3])
    capture.send_audio("a", 6.1, end, *media)
    incoming.send_bye(end)
    outgoing.send_bye(end + 0.02)
    if clock_offset == -20:
        capture.assert_dumps(tmp_path, allow_gaps=True)
    else:
        capture.assert_late_dumps(tmp_path, int(delay - clock_offset > ON_TIME_SECONDS))


def make_proxied_calls(delay: float, pause: float, has_plain_hop: bool) -> LabelledCapture:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", CALL_SECONDS + pause):
        names = "constant-id", "constant-tag", capture.make_token()
        incoming = Dialog(capture, call, CALLER, SERVER, *names, hep_delay=delay)
        outgoing = Dialog(capture, call, SERVER, CALLEE, *names, hep_delay=None if has_plain_hop else delay)
        send_call(incoming, outgoing, start, RELAY)
    return capture


@pytest.mark.parametrize("has_plain_hop", [True, False])
@pytest.mark.parametrize(("delay", "pause"), [(0.05, 1), (2, 1), (20, 25), (20, 1)])
def test_offer_before_the_copy_of_its_invite_starts_the_next_call(
        delay: float, pause: int, has_plain_hop: bool, tmp_path: Path,
        request: pytest.FixtureRequest) -> None:
    if not has_plain_hop and delay > CALL_SECONDS + pause:
        request.applymarker(EXPECTED_FAILURE)
    capture = make_proxied_calls(delay, pause, has_plain_hop)
    capture.assert_late_dumps(tmp_path, 2 * (delay > ON_TIME_SECONDS))


def test_calls_whose_relay_sessions_precede_all_their_copies_are_shed(tmp_path: Path) -> None:
    make_proxied_calls(20, 1, has_plain_hop=False).write_case(tmp_path, allow_gaps=True)
    manifests = split_manifests(tmp_path / "input", tmp_path / "calls")
    assert [(manifest["packet_count"], "shed" in get_gap_reasons(manifest))
            for manifest in manifests] == [(0, True)] * 2


@pytest.mark.parametrize("media_host", [SERVER, RELAY])
@pytest.mark.parametrize(("delay", "clock_offset", "stall_end"),
                         [(0.001, 0, 14), (0.001, -2, 14), (0.001, 2, 14), (0.5, 0, 14), (0.001, 0, 23.5)])
def test_shedding_ends_after_a_stall(delay: float, clock_offset: int, stall_end: float, media_host: str,
                                     tmp_path: Path) -> None:
    capture, call_count = LabelledCapture(), 8
    hep = {"hep_delay": delay, "hep_clock_offset": clock_offset, "hep_stall": (0, stall_end)}
    for index in range(call_count):
        call, names = f"call-{index}", ("constant-id", "constant-tag", capture.make_token())
        incoming = Dialog(capture, call, CALLER, SERVER, *names, **hep)
        outgoing = (Dialog(capture, call, SERVER, CALLEE, *names, **hep) if media_host == RELAY else
                    Dialog(capture, call, SERVER, CALLEE, invite_headers="X-CID: constant-id\r\n"))
        send_call(incoming, outgoing, 12 * index, media_host)
    capture.write_case(tmp_path, allow_gaps=True)
    labelled_input = LabelledInput(tmp_path)
    dumps = [set(labelled_input.label_dump(manifest, tmp_path / "calls").frame_ids)
             for manifest in split_manifests(labelled_input.path, tmp_path / "calls")]
    calls = [merge_expected_calls([entry])
             for entry in json.loads((tmp_path / "expected.json").read_text())["calls"]]
    assert all(sum(bool(call.packets & dump) for call in calls) <= 1 for dump in dumps)
    assert {call.name for call in calls if call.packets in dumps} >= {
        f"call-{index}" for index in range(2, call_count)}


@pytest.mark.parametrize("media_host", [SERVER, RELAY])
@pytest.mark.parametrize("second_port", [6000, 6010])
def test_media_before_the_copies_of_the_previous_call_is_not_in_its_dump(second_port: int, media_host: str,
                                                                         tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start, port in ("a", 0, 6000), ("b", 9, second_port):
        dialog = Dialog(capture, call, CALLER, SERVER, "constant-id", "constant-tag", hep_delay=20)
        send_gateway_call(dialog, start, 4000, port, media_host)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("is_caller_encrypted", [True, False])
def test_proxied_call_that_ends_within_a_hidden_delay_is_one_call(is_caller_encrypted: bool,
                                                                  tmp_path: Path) -> None:
    capture, names = LabelledCapture(), ("call-1", "caller-tag", "callee-tag")
    incoming = Dialog(capture, "a", CALLER, SERVER, *names)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, *names, previous_hop=incoming)
    encrypted = incoming if is_caller_encrypted else outgoing
    encrypted.hep_delay = encrypted.hep_clock_offset = 10
    send_call(incoming, outgoing, 0, RELAY)
    capture.assert_dumps(tmp_path, allow_gaps=True)


def test_second_relay_session_of_a_b2bua_continues_its_call(tmp_path: Path) -> None:
    capture = LabelledCapture()
    dialog = Dialog(capture, "a", CALLER, SERVER, hep_delay=0.5)
    names = {"call-id": dialog.call_id, "from-tag": dialog.from_tag}
    dialog.send_invite(0, (CALLER, 4000))
    dialog.send_answer(1, (RELAY, 6000))
    for start, port in (0.6, 6002), (4, 6012):
        offer = {"command": "offer", "sdp": format_sdp((CALLER, 4000))}
        capture.send_ng("a", start, offer | names, (RELAY, port))
        capture.send_ng("a", start + 2, {"command": "delete"} | names)
    dialog.send_message(5, "INVITE", 0, (RELAY, 6010), 2, is_callee_transaction=True)
    dialog.send_message(5.02, "INVITE", 200, (CALLER, 4000), 2, is_callee_transaction=True)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, invite_headers=f"X-CID: {dialog.call_id}\r\n")
    outgoing.send_invite(4.01, (RELAY, 6012))
    outgoing.send_message(5.5, "INVITE", 486)
    dialog.send_bye(5.9)
    capture.write_case(tmp_path, allow_gaps=True)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "calls")
    assert (manifest["end_reason"], get_gap_reasons(manifest)) == ("bye", {"late_copy"})


@pytest.mark.parametrize("delay", [0.001, 0.015, 0.4, 3])
def test_retries_with_new_from_tags_are_one_call_at_a_b2bua(delay: float, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for start, port, status in (0, 6002, 401), (0.2, 6012, 407), (0.4, 6022, 486):
        incoming = Dialog(capture, "a", CALLER, SERVER, "parent-1", hep_delay=delay)
        outgoing = Dialog(capture, "a", SERVER, CALLEE, invite_headers="X-CID: parent-1\r\n")
        names = {"call-id": incoming.call_id, "from-tag": incoming.from_tag}
        incoming.send_invite(start, (CALLER, 4000))
        offer = {"command": "offer", "sdp": format_sdp((CALLER, 4000))}
        capture.send_ng("a", start + 0.005, offer | names, (RELAY, port))
        outgoing.send_invite(start + 0.01, (RELAY, port))
        outgoing.send_message(start + 0.1, "INVITE", status)
        incoming.send_message(start + 0.11, "INVITE", status)
    capture.write_case(tmp_path, allow_gaps=False)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "calls")
    assert manifest["final_status"] == 486
    assert get_gap_reasons(manifest) == ({"late_copy"} if delay > ON_TIME_SECONDS else set())


def test_later_call_within_the_delay_of_a_challenge_is_no_retry(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start, status in ("a", 0, 401), ("b", 10, 486):
        dialog = Dialog(capture, call, CALLER, SERVER, "constant-id", hep_delay=20)
        dialog.send_invite(start, (CALLER, 4000))
        dialog.send_message(start + 0.1, "INVITE", status)
    capture.assert_late_dumps(tmp_path, 2)


def send_gateway_call(dialog: Dialog, start: float, caller_port: int, gateway_port: int,
                      media_host: str = SERVER) -> None:
    media = (CALLER, caller_port), (media_host, gateway_port)
    dialog.send_invite(start, media[0])
    dialog.send_answer(start + 0.2, media[1])
    dialog.capture.send_audio(dialog.call, start + 0.25, start + 8, *media)
    dialog.send_bye(start + 8)


@pytest.mark.parametrize("second_ports", [(4010, 6010), (4010, 6000), (4000, 6000)])
@pytest.mark.parametrize(("delay", "clock_offset"), [(2, 1), (2, 5), (20, 20)])
def test_delay_that_a_fast_clock_hides_gives_gaps(delay: int, clock_offset: int,
                                                  second_ports: tuple[int, int], tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start, ports in ("a", 0, (4000, 6000)), ("b", 9, second_ports):
        dialog = Dialog(capture, call, CALLER, SERVER, hep_delay=delay, hep_clock_offset=clock_offset)
        send_gateway_call(dialog, start, *ports)
    capture.assert_dumps(tmp_path, allow_gaps=True)


def test_audio_that_late_copies_withhold_is_no_finding(tmp_path: Path) -> None:
    test_delay_that_a_fast_clock_hides_gives_gaps(20, 0, (4000, 6000), tmp_path)


@pytest.mark.parametrize("clock_offset", [2, 3, 3600])
def test_fast_clock_loses_only_media_of_late_copies(clock_offset: int, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start, delay in ("a", 0, 0.001), ("b", 20, 2):
        dialog = Dialog(capture, call, CALLER, SERVER, hep_delay=delay, hep_clock_offset=clock_offset)
        send_gateway_call(dialog, start, 4000 + start, 6000 + start)
    capture.write_case(tmp_path, allow_gaps=True)
    assert_dumps_match_labels(tmp_path, tmp_path / "calls", max_missing_packets={"a": 0, "b": 200})
    first, second = sorted((json.loads(path.read_text()) for path in (tmp_path / "calls").glob("*.json")),
                           key=lambda manifest: manifest["start"])
    assert get_gap_reasons(first) == {"late_copy"}
    labelled_input = LabelledInput(tmp_path)
    [_, entry] = json.loads((tmp_path / "expected.json").read_text())["calls"]
    missing_ids = merge_expected_calls([entry]).packets.difference(
        labelled_input.label_dump(second, tmp_path / "calls").frame_ids)
    late_gaps = [gap for gap in second["gaps"] if gap["reason"] == "late_copy"]
    assert all(labelled_input.is_inside_gap(frame_id, late_gaps) for frame_id in missing_ids)


@pytest.mark.parametrize("stall_end", [4, 25])
@pytest.mark.parametrize("caller_port", [4000, 4002])
@pytest.mark.parametrize("media_host", [SERVER, RELAY])
def test_stall_after_a_call_without_media(media_host: str, caller_port: int, stall_end: int,
                                          tmp_path: Path) -> None:
    capture = LabelledCapture()
    rejected, answered = (Dialog(capture, call, CALLER, SERVER, hep_delay=0, hep_stall=(1, stall_end))
                          for call in "ab")
    rejected.send_invite(0, (CALLER, 4000))
    rejected.send_message(0.2, "INVITE", 183, (media_host, 6000))
    rejected.send_message(1, "INVITE", 486)
    send_gateway_call(answered, 1.3, caller_port, 6000, media_host)
    if caller_port == 4000:
        capture.assert_dumps(tmp_path, allow_gaps=True)
    else:
        capture.assert_late_dumps(tmp_path, 2)


@pytest.mark.parametrize("media_host", [SERVER, RELAY])
def test_next_call_that_ends_with_the_copy_of_a_bye_keeps_its_media(media_host: str, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", 12):
        dialog = Dialog(capture, call, CALLER, SERVER, hep_delay=12)
        send_gateway_call(dialog, start, 4000 + start, 6000, media_host)
    capture.assert_dumps(tmp_path, allow_gaps=True)


def test_call_within_a_hidden_delay_keeps_its_media(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", 12):
        dialog = Dialog(capture, call, CALLER, SERVER, hep_delay=12, hep_clock_offset=12)
        send_gateway_call(dialog, start, 4000, 6000)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("has_tls_records", [False, True])
@pytest.mark.parametrize(("delay", "stall_end"),
                         [(20, 0), (35, 0), (70, 0), (0.001, 25), (0.001, 45), (0.001, 80)])
def test_outage_of_any_length_gives_no_wrong_dump(delay: float, stall_end: int, has_tls_records: bool,
                                                  tmp_path: Path) -> None:
    capture = LabelledCapture()
    for index, call in enumerate("abcd"):
        dialog = Dialog(capture, call, CALLER, SERVER, hep_delay=delay, hep_stall=(5, stall_end),
                        has_tls_records=has_tls_records)
        send_gateway_call(dialog, 12 * index, 4000, 6000)
    capture.assert_dumps(tmp_path, allow_gaps=True)


def test_corrected_clock_is_no_delay(tmp_path: Path) -> None:
    capture, media = LabelledCapture(), ((CALLER, 4000), (SERVER, 6000))
    for call, start, clock_offset in ("a", 0, 10), ("b", 14, 0), ("c", 21, 0):
        dialog = Dialog(capture, call, CALLER, SERVER, hep_delay=0.001, hep_clock_offset=clock_offset)
        dialog.send_invite(start, media[0])
        dialog.send_answer(start + 1, media[1])
        capture.send_audio(call, start + 1.05, start + 4.3, *media)
        dialog.send_bye(start + 4)
    capture.assert_late_dumps(tmp_path, 1)


@pytest.mark.parametrize(("delay", "has_header"), [
    (0.001, True), (0.03, True), (1.5, True), (20, True), (0.001, False), (0.03, False),
    (1.5, False), (20, False)])
def test_failover_before_a_late_copy_has_the_status_of_the_caller(delay: float, has_header: bool,
                                                                  tmp_path: Path) -> None:
    capture, header = LabelledCapture(), "X-CID: parent-1\r\n" * has_header
    incoming = Dialog(capture, "a", CALLER, SERVER, "parent-1", hep_delay=delay)
    incoming.send_invite(0, (CALLER, 4000))
    names = {"call-id": incoming.call_id, "from-tag": incoming.from_tag}
    capture.send_ng("a", 0.01, {"command": "offer", "sdp": format_sdp((CALLER, 4000))} | names, (RELAY, 6002))
    for start, status in (0.02, 503), (1.03, 200):
        outgoing = Dialog(capture, "a", SERVER, CALLEE, invite_headers=header)
        outgoing.send_invite(start, (RELAY, 6002))
        outgoing.send_message(start + 1, "INVITE", status)
    incoming.send_answer(2.04, (RELAY, 6000))
    incoming.send_bye(3)
    outgoing.send_bye(3.01)
    capture.write_case(tmp_path, allow_gaps=False)
    manifests = split_manifests(tmp_path / "input", tmp_path / "calls")
    assert [manifest["final_status"] for manifest in manifests] == [200]
    assert [leg["parent_call_id"] for leg in manifests[0]["legs"]] == [None, "parent-1", "parent-1"]


@pytest.mark.parametrize("audio_end", [3.5, 5.7])
@pytest.mark.parametrize("sdp_host", [CALLER, "10.0.0.2"])
def test_port_reuse_with_punctual_copies_gives_no_gap(sdp_host: str, audio_end: float,
                                                      tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", 9), ("c", 18):
        dialog = Dialog(capture, call, CALLER, SERVER, hep_delay=0.001)
        dialog.send_invite(start, (sdp_host, 4000))
        dialog.send_answer(start + 1, (SERVER, 6000))
        capture.send_audio(call, start + 1.05, start + audio_end, (CALLER, 4000), (SERVER, 6000))
        dialog.send_bye(start + 5)
    capture.assert_dumps(tmp_path)
