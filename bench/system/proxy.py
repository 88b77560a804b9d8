"""Measures one proxy's sniffer at a rate of new calls, and the SIP round-trip time that its hook adds."""

import argparse
import json
import secrets
from pathlib import Path

from bench.system.callcap_run import read_peak_memory_bytes
from tools.harness.cluster import Cluster, JsonObject, add_dedicated_nodes, start_cluster
from tools.harness.faults.sip_latency import CALLS_PER_SECOND, create_sip_links
from tools.harness.processes import HarnessError
from tools.harness.program import report_progress, run_program
from tools.harness.traffic import Playback, get_topology, play_traffic

PROXY = "proxy1"
MEAN_CALL_SECONDS = 34.8  # Of the default mix.
MEDIA_NODE_COUNT = 64  # Of relays, and of gateways. Fewer would run out of ports.
CALL_RATE_PER_THREAD = 2000
PLANNED_CALLS_PER_SECOND = 40_000  # The generator plans all calls before it starts.
ROW_SECONDS = 10
MAX_SIPP_SECONDS = 30


def build_scenario(arguments: argparse.Namespace) -> JsonObject:
    return {
        "seed": arguments.seed,
        "concurrent_calls": round(arguments.call_rate * MEAN_CALL_SECONDS),
        "ramp_seconds": min(MEAN_CALL_SECONDS, arguments.seconds),
        "duration_seconds": arguments.seconds,
        "drain_seconds": min(30, arguments.seconds),
        "proxies": 1,
        "relays": MEDIA_NODE_COUNT,
        "gateways": MEDIA_NODE_COUNT,
        "capture_gateways": False,
        "uncaptured_nodes": [f"relay{number}" for number in range(1, MEDIA_NODE_COUNT + 1)],
        "zipf_exponent": 0,
        "packet_rate_divisor": 100,
    }


def print_rows(cluster: Cluster, playback: Playback, start_seconds: int, end_seconds: int) -> None:
    playback.sleep_until(start_seconds)
    previous = cluster.get_metrics(PROXY)
    for seconds in range(start_seconds + ROW_SECONDS, end_seconds + 1, ROW_SECONDS):
        playback.sleep_until(seconds)
        metrics = cluster.get_metrics(PROXY)
        rates = {name: (value - previous.get(name, 0)) / ROW_SECONDS for name, value in metrics.items()}
        print(
            f"{seconds:4} s: {rates['sniffer_admitted_calls_total']:6.0f} calls/s admitted,"
            f" {rates['sniffer_shed_calls_total']:6.0f} shed, {rates['process_cpu_seconds_total']:.2f} cores,"
            f" {metrics['process_memory_bytes'] / 2**20:5.0f} MiB,"
            f" publish lag {metrics['sniffer_publish_lag_seconds']:.0f} s",
            flush=True,
        )
        previous = metrics


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.system.proxy", description=__doc__)
    parser.add_argument("--call-rate", type=int, default=5000, help="new calls per second")
    parser.add_argument("--seconds", type=int, default=120, help="duration of the traffic")
    parser.add_argument("--sample", type=int, default=2000, help="number of calls to check; 0 checks none")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: a new one")
    parser.add_argument("--node-option", action="append", default=[], help="an argument for the proxy's node")
    parser.add_argument("--log-directory", type=Path, help="keep the nodes' logs in this directory")
    arguments = parser.parse_args()
    scenario = build_scenario(arguments)
    (proxy,) = get_topology(scenario)["nodes"]
    proxy["interfaces"].append({"name": "sip"})
    proxy["options"] = [*proxy.get("options", []), *arguments.node_option]
    sipp_seconds = min(MAX_SIPP_SECONDS, arguments.seconds)
    sipp_start = arguments.seconds - sipp_seconds
    planning_seconds = arguments.call_rate * arguments.seconds / PLANNED_CALLS_PER_SECOND
    thread_count = 1 + arguments.call_rate // CALL_RATE_PER_THREAD

    report_progress(f"{arguments.call_rate:,} calls/s for {arguments.seconds} s, seed {arguments.seed}")
    with start_cluster(add_dedicated_nodes({"nodes": [proxy]}), (), arguments.log_directory) as cluster:
        captured_link, plain_link = create_sip_links(cluster, PROXY, "sip")
        with play_traffic(cluster, scenario, planning_seconds, thread_count) as playback:
            print_rows(cluster, playback, 0, sipp_start)
            with (
                captured_link.make_calls(sipp_seconds * CALLS_PER_SECOND, cluster.directory),
                plain_link.make_calls(sipp_seconds * CALLS_PER_SECOND, cluster.directory),
            ):
                print_rows(cluster, playback, sipp_start, arguments.seconds)
            print(f"Generator: at most {playback.wait_for_end()['max_lateness_ms']:,.0f} ms late")
            metrics = cluster.get_metrics(PROXY)
            print(
                f"Proxy: {metrics['sniffer_shed_calls_total']:,.0f} calls shed,"
                f" {metrics['sniffer_dropped_packets_total']:,.0f} packets dropped,"
                f" at most {read_peak_memory_bytes(cluster.nodes[PROXY].get_pid()) / 2**20:,.0f} MiB"
            )
            for label, link in (("with", captured_link), ("without", plain_link)):
                summary = "{count} transactions, p50 {p50_ms:.3f} ms, p99 {p99_ms:.3f} ms"
                print(f"SIP round trip {label} capture: {summary.format(**link.summarize_round_trips())}")
            if not arguments.sample:
                return
            check = playback.check_calls("--sample", arguments.sample)
    print(f"Check: {check['exact_call_count']:,} of {check['call_count']:,} calls exact")
    if not check["passed"]:
        raise HarnessError(f"the run does not count:\n{json.dumps(check, indent=1)}")


if __name__ == "__main__":
    run_program(main)
