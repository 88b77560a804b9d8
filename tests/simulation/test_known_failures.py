"""Shows the violations that are not fixed. journal/simulation.md describes each."""

import re
from pathlib import Path

import pytest

from tests.known_issues import KNOWN_ISSUE, check_violations
from tests.simulation.sweep import Result, list_failures, run_seed

DIRECTORY = Path(__file__).with_name("known-failures")
EXPECTED_FAILURE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def run_plan(plan_file: Path, seed: int) -> Result:
    result = run_seed(seed, [str(plan_file)])
    if "path_counts" not in result:
        raise RuntimeError(f"{plan_file} has no result: {result['violations']}")
    return result


def test_plan_with_a_needless_ambiguous_gap_has_no_other_violation() -> None:
    """The gap depends on timing. Conservation.AmbiguousRangeWithoutPacketsGivesNoGap shows it."""
    assert run_plan(DIRECTORY / "12.json", 12)["violations"] == []


@EXPECTED_FAILURE
def test_call_in_progress_is_not_sealed_while_its_nodes_are_down() -> None:
    plan_file = DIRECTORY.with_name("plans") / "failure_domain_loses_power_during_failovers.5.9.json"
    assert "sealed before its end" not in run_plan(plan_file, 5)["path_counts"]


def test_partial_partition_gives_only_needless_unknown_address_gaps() -> None:
    result = run_plan(DIRECTORY / "5005442.json", 5005442)
    pattern = r"needless_gap: \d+ x unknown_address"
    others = [violation for violation in result["violations"] if not re.match(pattern, violation)]
    assert list_failures([result | {"violations": others}]) == []


@EXPECTED_FAILURE
def test_partial_partition_gives_a_call_on_an_outside_relay_no_gap() -> None:
    assert list_failures([run_plan(DIRECTORY / "5005442.json", 5005442)]) == []


def test_stale_sender_with_another_codec_enters_no_dump() -> None:
    assert list_failures([run_plan(DIRECTORY / "8019823.json", 8019823)], max_withheld_share=0.011) == []


@EXPECTED_FAILURE
def test_stale_sender_with_another_codec_is_rarely_withheld() -> None:
    assert list_failures([run_plan(DIRECTORY / "8019823.json", 8019823)]) == []


def test_withheld_stream_that_outlasts_its_call_gives_no_needless_gap() -> None:
    assert list_failures([run_plan(DIRECTORY / "6015090.json", 6015090)], max_withheld_share=0.0012) == []


@EXPECTED_FAILURE
def test_stream_that_outlasts_its_call_is_rarely_withheld() -> None:
    assert list_failures([run_plan(DIRECTORY / "6015090.json", 6015090)]) == []


def test_timestamps_are_within_10_ms_without_a_clock_spread() -> None:
    assert list_failures([run_plan(DIRECTORY / "no_clock_spread.json", 1)]) == []


@EXPECTED_FAILURE
def test_call_after_hours_without_index_nodes_has_no_gap() -> None:
    assert list_failures([run_plan(DIRECTORY / "31000861.json", 31000861)]) == []


def test_plan_with_a_repeated_invite_fragment_has_no_other_violation() -> None:
    """It depends on timing. SignalingBufferTest.KnownIssueTrackKeysDependOnWhenTheParentIsKnown shows it."""
    result = run_plan(DIRECTORY / "6000757.json", 6000757)
    pattern = r"duplicate: 2 x frame \d+: gw1/core .* fragment;"
    others = [violation for violation in result["violations"] if not re.match(pattern, violation)]
    assert list_failures([result | {"violations": others}]) == []


def test_backlog_of_one_hour_gives_final_dumps_at_the_recovery() -> None:
    assert list_failures([run_plan(DIRECTORY / "6019100.json", 6019100)]) == []


@KNOWN_ISSUE
@pytest.mark.parametrize("seed, arguments", [
    (610604, ["tests/simulation/known-failures/610604.json"]),
    (700481, ["tests/simulation/difficult_calls.json", "--sniffer-faults"]),
])
def test_media_is_rarely_withheld_after_a_signaling_loss(seed: int, arguments: list[str]) -> None:
    failures = list_failures([run_seed(seed, arguments)])
    check_violations(failures, r"0\.[0-6]\d+% of the observations are withheld")
