"""Measures the share of the calls that a fault affects although they never passed the failed node.

A call is affected if, 60 s after its end, it is not sealed, has a gap, was sealed over 51 s after its end, or
cannot be fetched within 5 s. The exit code is 1 if 0.1% are, or on a foreign packet or silent loss.
"""

import argparse
import json
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bench.blast_radius.effects import LOOKUP_DELAY_SECONDS, follow_calls
from bench.blast_radius.faults import FAULTS, IDLE_GATEWAY, FaultSchedule
from tools.harness.cluster import JsonObject, add_service_nodes, start_cluster
from tools.harness.processes import Argument
from tools.harness.program import run_program
from tools.harness.traffic import get_topology, play_traffic

MAX_AFFECTED_SHARE = 0.001
# A machine that loses power can lose the packets of this time before it.
LOSS_WINDOW_SECONDS = 2
RING_OPTIONS = ["--media-ring-size=16MiB", "--unmatched-ring-size=8MiB", "--signaling-ring-size=4MiB"]


def make_scenario(arguments: argparse.Namespace) -> JsonObject:
    proxy_count, gateway_count = max(4, round(arguments.sniffers * 0.06)), round(arguments.sniffers * 0.3)
    return {"seed": arguments.seed, "proxies": proxy_count, "gateways": gateway_count,
            "relays": arguments.sniffers - 1 - proxy_count - gateway_count,
            "concurrent_calls": arguments.calls, "mean_talk_seconds": 15,
            "duration_seconds": arguments.seconds, "packet_rate_divisor": 5, "zipf_exponent": 0.3,
            "mix": {f"rejected_{status}": 0.04 for status in (404, 408, 480, 503)},
            **json.loads(arguments.scenario)}


def make_topology(scenario: JsonObject) -> JsonObject:
    idle_gateway = {"name": IDLE_GATEWAY, "interfaces": [{"name": "core", "addresses": ["198.18.31.250"]}]}
    sniffers = [*get_topology(scenario)["nodes"], idle_gateway]
    return add_service_nodes({"nodes": [{**node, "options": RING_OPTIONS} for node in sniffers]})


def measure_blast_radius(arguments: argparse.Namespace) -> None:
    scenario = make_scenario(arguments)
    with start_cluster(make_topology(scenario)) as cluster, play_traffic(cluster, scenario) as playback:
        schedule = FaultSchedule(playback, arguments.seed)
        with ThreadPoolExecutor(1) as executor:
            faults = executor.submit(
                schedule.run_fault, arguments.fault, arguments.seconds + LOOKUP_DELAY_SECONDS)
            calls = follow_calls(playback, schedule)
            faults.result()
        options: list[Argument] = [option for outage in schedule.outages for option in (
            "--outage", outage.node, str(outage.start - LOSS_WINDOW_SECONDS),
            str(min(outage.end, time.time() + 86400)))]
        violations = playback.check_calls(*options, client_count=4)["violations"]
    untouched = [call for call in calls if not call.nodes & call.list_down_nodes(schedule.outages)]
    affected = [call for call in untouched if call.is_affected(schedule.outages)]
    print(json.dumps({
        "call_count": len(calls), "untouched_call_count": len(untouched),
        "affected_call_count": len(affected),
        "effects": Counter(effect for call in affected for effect in call.effects),
        "violations": {name: entry["call_count"] for name, entry in violations.items()},
    }, indent=2))
    has_wrong_dump = "foreign_packet" in violations or "silent_loss" in violations
    sys.exit(int(has_wrong_dump or len(affected) >= MAX_AFFECTED_SHARE * len(untouched)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--fault", choices=FAULTS, default="sequence",
                        help="; ".join(f"{name}: {text}" for name, text in FAULTS.items()))
    parser.add_argument("--sniffers", type=int, default=45)
    parser.add_argument("--calls", type=int, default=500, help="concurrent calls")
    parser.add_argument("--seconds", type=int, default=140, help="duration of the traffic")
    parser.add_argument("--scenario", default="{}", help="JSON that replaces keys of the traffic scenario")
    arguments = parser.parse_args()
    run_program(lambda: measure_blast_radius(arguments))


if __name__ == "__main__":
    main()
