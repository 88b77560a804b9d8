"""Derives the fleet's figures from the counters in `callcap status`."""

import json
import time
from collections import Counter

from tools.harness.cluster import JsonObject
from tools.harness.processes import CALLCAP, run_command

# Each figure is the sum of these metrics, per observation.
BYTE_METRICS = {
    "sent": ("rpc_control_bytes_total", "rpc_data_bytes_total"),
    "between_sites": ("rpc_cross_site_bytes_total",),
    "stored": ("store_written_bytes_total", "index_disk_bytes"),
}
TOTAL_METRICS = (
    "sniffer_observations_total",
    "sniffer_shed_calls_total",
    "sniffer_dropped_packets_total",
    "sniffer_mirror_failures_total",
    "index_sealed_calls_total",
    "index_late_seals_total",
    "index_calls_with_gaps_total",
    "index_disk_bytes",
    "store_stored_bytes",
    "store_block_bytes_total",
    "store_fragments_total",
    "store_late_fragments_total",
    "store_stripe_retries_total",
    "rpc_cross_site_bytes_total",
)


def read_status() -> JsonObject:
    status: JsonObject = json.loads(run_command(CALLCAP, "status", "--json").stdout)
    return status


def measure_fleet(seconds: float) -> JsonObject:
    """Returns the rates of the next `seconds` and the totals so far, of the nodes that answer."""
    first_metrics = {node["name"]: node["metrics"] for node in read_status()["nodes"]}
    start = time.monotonic()
    time.sleep(seconds)
    status = read_status()
    seconds = time.monotonic() - start
    totals: Counter[str] = Counter()
    increases: Counter[str] = Counter()
    for node in status["nodes"]:
        totals.update(node["metrics"])
        if node["metrics"] and first_metrics.get(node["name"]):
            increases.update(node["metrics"])
            increases.subtract(first_metrics[node["name"]])
    observation_count = max(1, increases["sniffer_observations_total"])
    sealed_call_count = max(1, totals["index_sealed_calls_total"])
    seal_delays = [node["metrics"].get("index_seal_delay_seconds", 0) for node in status["nodes"]]
    return {
        "node_states": Counter(f"{node['site']} {node['state']}".strip() for node in status["nodes"]),
        "alerts": Counter(alert["kind"] for alert in status["alerts"]),
        "observations_per_second": round(observation_count / seconds),
        "cores": round(increases["process_cpu_seconds_total"] / seconds, 2),
        "bytes_per_observation": {
            figure: round(sum(increases[name] for name in names) / observation_count, 2)
            for figure, names in BYTE_METRICS.items()
        },
        "mean_seal_seconds": round(totals["index_seal_delay_seconds_total"] / sealed_call_count, 1),
        "recent_max_seal_seconds": max(seal_delays),
        "totals": {name: round(totals[name]) for name in TOTAL_METRICS},
    }
