"""Runs `callcap split` on an INVITE with Replaces that passes another node than the dialog that it names."""

import json
from pathlib import Path

import pytest
from labelled_capture import CALLEE, RELAY, SERVER, Dialog, LabelledCapture
from test_split_cases import assert_dumps_match_labels


def send_transfer(capture: LabelledCapture, call: str, host: str, start: float, tags: tuple[str, str],
                  hep_delay: float | None = None) -> None:
    first = Dialog(capture, "a", RELAY, CALLEE, "first-1", "caller-tag", "callee-tag")
    header = f"Replaces: first-1;from-tag={tags[0]};to-tag={tags[1]}\r\n"
    second = Dialog(capture, call, host, CALLEE, invite_headers=header, hep_delay=hep_delay)
    for dialog, time, port in (first, 0, 4000), (second, start, 4002):
        dialog.send_invite(time, (dialog.caller, port))
        dialog.send_answer(time + 0.01, (CALLEE, port))
        capture.send_audio(dialog.call, time + 0.05, time + 5, (dialog.caller, port), (CALLEE, port))
        dialog.send_bye(time + 5, is_from_callee=True)


@pytest.mark.parametrize("hep_delay", [None, 2])
@pytest.mark.parametrize("start", [3, 4.98])
@pytest.mark.parametrize("tags", [("caller-tag", "callee-tag"), ("callee-tag", "caller-tag")])
def test_replacing_leg_on_another_node_joins_the_call(tags: tuple[str, str], start: float,
                                                      hep_delay: float | None, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_transfer(capture, "a", SERVER, start, tags, hep_delay)
    capture.assert_late_dumps(tmp_path, int(hep_delay is not None))


@pytest.mark.parametrize(("start", "to_tag"), [(3, "other-tag"), (6, "callee-tag")])
def test_leg_that_names_no_dialog_in_progress_is_separate(start: float, to_tag: str, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_transfer(capture, "b", SERVER, start, ("caller-tag", to_tag))
    capture.assert_dumps(tmp_path)


def test_replacing_leg_joins_the_call_in_a_topology_that_would_use_the_directory(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_transfer(capture, "a", SERVER, 3, ("caller-tag", "callee-tag"))
    capture.write_case(tmp_path, allow_gaps=False)
    path = tmp_path / "input/topology.json"
    topology = json.loads(path.read_text())
    for number in range(10):
        interface = {"name": "eth0", "addresses": [f"198.19.77.{number + 1}"]}
        topology["nodes"].append({"name": f"idle{number}", "interfaces": [interface]})
    path.write_text(json.dumps(topology))
    assert_dumps_match_labels(tmp_path, tmp_path / "calls")
