"""Cuts off one site while calls cross it. After the partition, every dump must be complete."""

import json

import pytest

from tests.simulation.sweep import list_failures, run_seed

SITES = {
    "proxies": ["proxy1", "relay1", "index1"],
    "mixed": ["proxy2", "relay2", "gw2", "index2"],
    "gateway": ["gw1", "index3"],
}
SCENARIO = {
    "proxies": 2, "relays": 2, "gateways": 2, "concurrent_calls": 6, "duration_seconds": 60,
    "mean_talk_seconds": 15, "max_talk_seconds": 70, "packet_rate_divisor": 5, "clock_spread_ms": 80,
    "mix": {"no_record_route": 0.5, "early_media": 0.5, "hidden_relay_control": 0.3},
}


@pytest.mark.parametrize("site", SITES)
# At 0 s, no node has yet heard from one of another site.
@pytest.mark.parametrize("start_seconds, duration_seconds", [(0, 160), (10, 900)])
def test_partition_between_sites_loses_nothing(site, start_seconds, duration_seconds, tmp_path):
    path = tmp_path / "plan.json"
    path.write_text(json.dumps({
        "scenario": SCENARIO,
        "sites": {node: name for name, nodes in SITES.items() for node in nodes},
        "link_delay_seconds": 0.02,
        "faults": [{"kind": "partition", "nodes": SITES[site], "start_seconds": start_seconds,
                    "duration_seconds": duration_seconds}],
    }))
    result = run_seed(1, [str(path)])
    assert not list_failures([result])
    assert result["exact_call_count"] == result["call_count"] > 0
