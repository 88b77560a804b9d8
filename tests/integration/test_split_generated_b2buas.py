"""`callcap split` on generated calls that fail, carry identical RTP or pass through Asterisk."""

import pytest
from assertions import assert_passed
from test_split_properties import split_and_check

from tools.harness.traffic import load_scenario

ASTERISK_MODES = ("native_bridge", "core_bridge", "transcoding", "direct_media")
VARIATIONS = ([], ["gateway_hangup", "pcma"], ["second_proxy", "early_media"],
              ["second_proxy", "gateway_hangup"])
FEATURE_LISTS = [
    *(f"rejected_{status}" for status in (404, 408, 480, 503)),
    "rejected_408 b2bua_x_cid failover",
    "sipp_echo",
    "asterisk_native_bridge sipp_echo",
    "asterisk_native_bridge identical_rtp",
    *(f"asterisk_{mode}{suffix}" for mode in ASTERISK_MODES for suffix in ("", " asterisk_unlinked")),
]


@pytest.mark.parametrize("is_single_file", [False, True])
@pytest.mark.parametrize("features", FEATURE_LISTS)
def test_overlapping_calls_are_exact_and_have_no_finding(features, is_single_file):
    calls = [{"start_seconds": 0.13 * index, "talk_seconds": 12, "features": features.split() + variation}
             for index, variation in enumerate(2 * VARIATIONS)]
    scenario = {"concurrent_calls": 0, "clock_spread_ms": 80, "scripted_calls": calls}
    report = split_and_check(scenario, is_single_file)
    assert_passed(report)
    assert report["exact_call_count"] == len(calls)
    assert report["findings"] == {}


@pytest.mark.parametrize("is_single_file", [False, True])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_mix_with_reused_ports(seed, is_single_file):
    assert_passed(split_and_check(load_scenario("b2buas_and_failures") | {"seed": seed}, is_single_file))


def test_dialer_mix_is_exact():
    report = split_and_check({"base_mix": "dialer", "concurrent_calls": 100, "clock_spread_ms": 80})
    assert_passed(report)
    assert report["exact_call_count"] == report["call_count"]
