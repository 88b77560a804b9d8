"""The findings of calls whose HEP copies are late or have a wrong time, through `callcap split`."""

from pathlib import Path

import pytest
from labelled_capture import CALLER, SERVER, Dialog, LabelledCapture
from test_audio_findings import list_findings
from test_split_cases import split_manifests


@pytest.mark.parametrize("audio_end", [40, 25])
@pytest.mark.parametrize(("delay", "clock_offset", "stall"),
                         [(0.001, 0, (0, 0)), (7, 0, (0, 0)), (20, 0, (0, 0)),
                          (0.001, 0, (38, 50)), (0.001, -10, (0, 0))])
def test_only_silence_outside_the_gap_of_late_copies_is_a_finding(
        delay: float, clock_offset: int, stall: tuple[int, int], audio_end: int, tmp_path: Path) -> None:
    capture, media = LabelledCapture(), ((CALLER, 4000), (SERVER, 6000))
    dialog = Dialog(capture, "a", CALLER, SERVER, hep_delay=delay, hep_clock_offset=clock_offset,
                    hep_stall=stall)
    dialog.send_invite(0, media[0])
    dialog.send_answer(1, media[1])
    capture.send_audio("a", 1.05, audio_end, *media)
    dialog.send_bye(40)
    capture.write_case(tmp_path, allow_gaps=False)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "calls")
    is_on_time = (delay, clock_offset, stall) == (0.001, 0, (0, 0))
    reasons = {gap["reason"] for gap in manifest["gaps"]}
    assert not reasons if is_on_time else "late_copy" in reasons
    expected_kinds = ["no_audio"] * 2 if is_on_time and audio_end == 25 else []
    assert [kind for kind, _ in list_findings(manifest)] == expected_kinds
