"""A proxy gets 2 and 10 times the calls that its capture thread can parse."""

import json

import pytest

from tests.simulation.sweep import list_failures, run_seed

CALL_RATE = 40
PACKETS_PER_CALL = 20
SCENARIO = {
    "proxies": 1, "relays": 2, "gateways": 2, "concurrent_calls": 6 * CALL_RATE, "duration_seconds": 30,
    "mean_talk_seconds": 5, "max_talk_seconds": 30, "packet_rate_divisor": 25,
}
VARIANTS = {
    "default_mix": {},
    "two_proxies": {"proxies": 2, "zipf_exponent": 0},
    "no_other_node_sees_sip": {"capture_gateways": False},
}


def run_plan(scenario, load_factor, directory, faults=()):
    proxy_count = scenario["proxies"]
    limits = {"capture_thread_rate": CALL_RATE * PACKETS_PER_CALL // load_factor // proxy_count}
    plan = {"scenario": scenario, "faults": faults,
            "limits": {f"proxy{index + 1}": limits for index in range(proxy_count)}}
    path = directory / "plan.json"
    path.write_text(json.dumps(plan))
    return run_seed(1, [str(path), "--dedicated"])


@pytest.mark.parametrize("load_factor", [2, 10])
@pytest.mark.parametrize("name", VARIANTS)
def test_each_call_is_exact_or_not_captured(name, load_factor, tmp_path):
    result = run_plan(SCENARIO | VARIANTS[name], load_factor, tmp_path)
    print(result)
    assert not list_failures([result])
