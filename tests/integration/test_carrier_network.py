"""Runs seeded calls through Kamailio and rtpengine under a live cluster, and checks every dump."""

import os

import pytest

from tests.carrier.rounds import run_round
from tools.harness.processes import CORE_COUNT

pytestmark = pytest.mark.live

CALL_COUNT = 400


def test_every_dump_and_finding_matches_ground_truth(tmp_path):
    seed = int(os.environ.get("CALLCAP_CARRIER_SEED", 1))
    report = run_round(tmp_path / str(seed), seed, CALL_COUNT, call_rate=min(10, 3 * CORE_COUNT))

    assert report.counts["calls"] == CALL_COUNT
    late_count = report.counts["calls_with_late_endpoint"]
    assert report.counts["healthy_calls"] + late_count > 0.7 * CALL_COUNT
    assert report.counts["audio_faults"] + late_count > 0.03 * CALL_COUNT
    assert report.counts["observations"] > 600 * CALL_COUNT
    assert not report.list_failures(), f"see {tmp_path}\n{report.format_kinds()}{report.format_totals()}"
