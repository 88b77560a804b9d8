"""Judges `callcap split` on recorded calls from runs of the carrier test."""

from pathlib import Path

import pytest

from tests.carrier.evaluation import judge_split_output
from tests.carrier.recording import Recording
from tools.harness.processes import run_command

ARCHIVE_DIRECTORY = Path(__file__).parents[1] / "carrier/recordings"


@pytest.mark.parametrize("name, expected_kinds", [
    ("announcement-with-equal-sequence-number", set()),
    ("early-rtcp-to-offer-with-mux", set()),
    ("icmp-errors-after-short-call", set()),
    ("last-report-to-reused-port", set()),
    ("relay-forwards-foreign-stun", set()),
    ("relay-rewrites-report-from-undisclosed-port", set()),
    ("relay-reports-from-undisclosed-port", set()),
    ("relay-loses-session-and-reuses-port", {"in_gap/rtp-answered-ambiguous"}),
    ("finding-of-packet-loss", set()),
    ("finding-of-unforwarded-media", set()),
])
def test_recording_has_no_wrong_answer(name: str, expected_kinds: set[str], tmp_path: Path) -> None:
    run_command("tar", "-xf", ARCHIVE_DIRECTORY / f"{name}.tar.zst", "-C", tmp_path, "--strip-components=1")
    verdicts = judge_split_output(Recording(tmp_path))

    assert all(verdict.counts["observations"] > 0 for verdict in verdicts)
    assert {kind for verdict in verdicts for kind in verdict.violations} == expected_kinds
