"""Runs `callcap split` on legs that share a value which may be unique or a constant."""

from pathlib import Path

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from link_assertions import HEADERS, IDENTIFIERS, assert_declared_links, assert_related_parts, list_manifests
from test_real_stack import run_split
from test_split_cases import assert_dumps_match_labels

INCOMING, OUTGOING = (CALLER, SERVER), (SERVER, CALLEE)
EXPECTED_FAILURE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def send_rejected_leg(capture: LabelledCapture, call: str, hosts: tuple[str, str], start: float, end: float,
                      **fields: str) -> None:
    dialog = Dialog(capture, call, *hosts, **fields)
    dialog.send_invite(start, (hosts[0], 4000 + 2 * round(100 * start)))
    dialog.send_message(end, "INVITE", 486)


def send_coinciding_calls(capture: LabelledCapture, identifier: str) -> None:
    """Sends two unrelated calls without a common number, whose starts and ends seem to be forwarded."""
    for call, hosts, start, end in ("a", INCOMING, 100, 105.02), ("b", OUTGOING, 100.02, 105):
        send_rejected_leg(capture, call, hosts, start, end, from_number=call, to_number=call,
                          **IDENTIFIERS[identifier])


@pytest.mark.parametrize(("identifier", "interval"), [
    ("guid", 3), ("name", 3), ("tag", 3), ("name", 0.02), ("guid", 0.02), ("icid", 3)])
@pytest.mark.parametrize("other_number", ["from_number", "to_number"])
def test_constant_does_not_link_unrelated_calls_with_a_common_number(
        identifier: str, other_number: str, interval: float, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, hosts, start, end in ("a", INCOMING, 0, 10), ("b", OUTGOING, interval, 7):
        send_rejected_leg(capture, call, hosts, start, end, **{other_number: call}, **IDENTIFIERS[identifier])
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("identifier", ["guid", "name", "tag"])
@pytest.mark.parametrize("earlier_hosts", [INCOMING, OUTGOING])
def test_value_of_an_earlier_call_does_not_link_coinciding_calls(
        identifier: str, earlier_hosts: tuple[str, str], tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "earlier", earlier_hosts, 0, 1, **IDENTIFIERS[identifier])
    send_coinciding_calls(capture, identifier)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("identifier", IDENTIFIERS)
def test_first_calls_with_a_constant_are_separate_although_they_coincide(identifier: str,
                                                                         tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_coinciding_calls(capture, identifier)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("identifier", IDENTIFIERS)
def test_earlier_call_shows_that_a_declared_header_is_a_constant(identifier: str, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "earlier", INCOMING, 0, 1, **IDENTIFIERS[identifier])
    send_coinciding_calls(capture, identifier)
    capture.write_case(tmp_path, allow_gaps=True)
    assert_dumps_match_labels(tmp_path, tmp_path / "calls", options=["--link-header", HEADERS[identifier]])


@pytest.mark.parametrize("header", ["Session-ID", "Cisco-Guid", "X-Correlation-ID"])
def test_declared_header_links_each_call_by_its_own_value(header: str, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start, delay in ("first", 0, 0.01), ("a", 0.5, 3):
        headers = f"{header}: {capture.make_token()}\r\n"
        send_rejected_leg(capture, call, INCOMING, start, 20, invite_headers=headers)
        send_rejected_leg(capture, call, OUTGOING, start + delay, 17, to_number="2001",
                          invite_headers=headers)
    capture.write_case(tmp_path, allow_gaps=False)
    assert_dumps_match_labels(tmp_path, tmp_path / "calls", options=["--link-header", header.lower()])


@pytest.mark.parametrize("identifier", ["guid", "tag"])
@pytest.mark.parametrize(("to_number", "dump_count"), [("2001", 6), ("02079460000", 3)])
def test_constant_links_legs_only_with_both_numbers(identifier: str, to_number: str, dump_count: int,
                                                    tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", 10), ("c", 200):
        fields = {"from_number": call, **IDENTIFIERS[identifier]}
        send_rejected_leg(capture, call, INCOMING, start, start + 1.01, **fields)
        send_rejected_leg(capture, call, OUTGOING, start + 0.01, start + 1, to_number=to_number, **fields)
    assert_related_parts(capture, tmp_path, dump_count)


@pytest.mark.parametrize(("identifier", "start"), [("icid", 3), ("tag", 0.02), ("guid", 3)])
def test_declared_header_links_legs_with_one_number(identifier: str, start: float, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", INCOMING, 0, 10, **IDENTIFIERS[identifier])
    send_rejected_leg(capture, "a", OUTGOING, start, 7, to_number="2001", **IDENTIFIERS[identifier])
    assert_declared_links(capture, tmp_path, HEADERS[identifier])


@pytest.mark.parametrize(("to_number", "dump_count"), [
    ("+44-20-7946-0000", 1), ("00442079460000", 1), ("999442079460000", 1), ("441219460000", 2)])
def test_numbers_are_compared_as_in_a_search(to_number: str, dump_count: int, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", INCOMING, 0, 10, **IDENTIFIERS["guid"])
    send_rejected_leg(capture, "a", OUTGOING, 3, 7, to_number=to_number, **IDENTIFIERS["guid"])
    assert_related_parts(capture, tmp_path, dump_count)


@pytest.mark.parametrize("identifier", IDENTIFIERS)
def test_first_calls_with_a_constant_and_a_reference_have_no_gap(identifier: str, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", 0.02):
        send_rejected_leg(capture, call, INCOMING, start, 5, call_id=f"{call}-id", **IDENTIFIERS[identifier])
        send_rejected_leg(capture, call, OUTGOING, start + 0.05, 4, call_id=f"{call}-id-b2b_1",
                          **IDENTIFIERS[identifier])
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize(("start", "numbers"), [(0.01, {}), (3, {}), (3, {"to_number": "02079460000"})])
def test_b2bua_that_leaves_no_link_gives_gaps_and_a_warning(start: float, numbers: dict,
                                                            tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", INCOMING, 0, 10)
    send_rejected_leg(capture, "a", OUTGOING, start, 7, **numbers)
    assert_related_parts(capture, tmp_path, dump_count=2)
    assert b"--link-header" in run_split(tmp_path / "input", tmp_path / "second").stderr


@pytest.mark.parametrize(("start", "numbers"), [
    (0.01, {"from_number": "13035550199", "to_number": "2001"}), (0.01, {"to_number": "2001"}),
    (0.01, {"from_number": "442079460000", "to_number": "12025550101"})])
def test_unrelated_calls_of_a_gateway_have_no_gap(start: float, numbers: dict, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", INCOMING, 0, 10)
    send_rejected_leg(capture, "b", OUTGOING, start, 7, **numbers)
    capture.assert_dumps(tmp_path)


def test_calls_of_a_load_generator_that_also_answers_them_have_no_gap(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for index, call in enumerate("abc"):
        for delay, hosts in (0, OUTGOING), (0.01, OUTGOING[::-1]):
            send_rejected_leg(capture, call, hosts, index / 10 + delay, 5 - delay, call_id=call,
                              from_tag=call)
    capture.assert_dumps(tmp_path)


def test_one_number_relates_legs_on_a_node_with_a_declared_header(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", INCOMING, 0, 10)
    send_rejected_leg(capture, "a", OUTGOING, 3, 7, to_number="2001")
    capture.write_case(tmp_path, allow_gaps=True)
    assert_dumps_match_labels(tmp_path, tmp_path / "calls", options=["--link-header", "X-ID"],
                              allow_split=True)


def test_leg_without_a_parent_has_a_gap_on_a_node_with_a_declared_header(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", INCOMING, 0, 10)
    send_rejected_leg(capture, "a", OUTGOING, 3, 7, from_number="13035550199", to_number="2001")
    incoming, outgoing = list_manifests(capture, tmp_path, "--link-header", "X-Correlation-ID")
    assert incoming["gaps"] == []
    assert ["link-header" in gap["message"] for gap in outgoing["gaps"]] == [True]


@pytest.mark.parametrize("start", [0.01, 3])
def test_legs_without_any_link_name_their_node_as_a_possible_b2bua(start: float, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "before", OUTGOING, -20, -19, from_number="1", to_number="2")
    send_rejected_leg(capture, "a", INCOMING, 0, 10)
    send_rejected_leg(capture, "a", OUTGOING, start, 7, from_number="13035550199", to_number="2001")
    send_rejected_leg(capture, "after", INCOMING, 20, 21)
    manifests = list_manifests(capture, tmp_path)
    assert [len(manifest["legs"][0]["possible_b2bua_nodes"]) for manifest in manifests] == [0, 1, 1, 0]


def test_linked_legs_name_no_possible_b2bua(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", INCOMING, 0, 10, call_id="a-id")
    send_rejected_leg(capture, "a", OUTGOING, 3, 7, call_id="a-id-b2b_1")
    [manifest] = list_manifests(capture, tmp_path)
    assert [leg["possible_b2bua_nodes"] for leg in manifest["legs"]] == [[], []]


@EXPECTED_FAILURE
def test_unrelated_calls_with_a_constant_and_both_numbers_are_separate(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, hosts, start, end in ("a", INCOMING, 0, 10), ("b", OUTGOING, 3, 7):
        send_rejected_leg(capture, call, hosts, start, end, **IDENTIFIERS["guid"])
    assert len(list_manifests(capture, tmp_path)) == 2


@EXPECTED_FAILURE
def test_first_calls_with_a_constant_in_a_declared_header_are_separate(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_coinciding_calls(capture, "guid")
    assert len(list_manifests(capture, tmp_path, "--link-header", HEADERS["guid"])) == 2


@EXPECTED_FAILURE
def test_gateway_that_is_tested_in_both_directions_has_no_gap(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, hosts, start, end in ("a", INCOMING, 0, 10), ("b", OUTGOING, 3, 7):
        send_rejected_leg(capture, call, hosts, start, end)
    assert [manifest["gaps"] for manifest in list_manifests(capture, tmp_path)] == [[], []]


@EXPECTED_FAILURE
def test_late_click_to_dial_failover_names_its_first_leg(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", OUTGOING, 0, 1, call_id="a81f03c2d9e4")
    send_rejected_leg(capture, "a", OUTGOING, 100, 101, invite_headers="X-CID: a81f03c2d9e4\r\n")
    manifest = list_manifests(capture, tmp_path)[-1]
    assert len(manifest["legs"]) + len(manifest["related_calls"]) == 2


@EXPECTED_FAILURE
def test_b2bua_that_leaves_no_link_has_one_dump(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", INCOMING, 0, 10)
    send_rejected_leg(capture, "a", OUTGOING, 3, 7, from_number="13035550199", to_number="2001")
    assert len(list_manifests(capture, tmp_path)) == 1
