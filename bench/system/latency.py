"""Measures client commands, from process start to exit, and HTTPS requests, under load and node failures."""

import argparse
import itertools
import os
import random
import secrets
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Timer

from bench.system.callcap_run import add_benchmark_nodes, evict_page_cache
from bench.system.dump_client import DumpClient
from tools.harness.cluster import Cluster, add_layout_option, start_cluster
from tools.harness.processes import CALLCAP, HarnessError, run_command
from tools.harness.program import report_progress, run_program
from tools.harness.traffic import get_topology, list_calls, play_traffic

PHASE_COUNT = 7
MEAN_PAUSE_SECONDS = 0.5
SETUP_SECONDS = 15
SEAL_SECONDS = 60
SINGLE_COMMAND_SECONDS = 34
HTTPS_CLIENT_COUNT = 6
HTTPS_PAUSE_SECONDS = 0.05


def time_command(cluster: Cluster, *arguments: str) -> float:
    command = [str(CALLCAP), *arguments]
    start = time.monotonic()
    result = subprocess.run(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, env=cluster.client_environment
    )
    if result.returncode != 0:
        raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stderr.decode()}")
    return time.monotonic() - start


def print_latencies(label: str, seconds: list[float]) -> None:
    ordered = sorted(seconds)
    p50, p99, maximum = (1000 * ordered[round(share * (len(ordered) - 1))] for share in (0.5, 0.99, 1))
    print(f"{label:28}{len(ordered):6} runs, ms: p50 {p50:.0f}, p99 {p99:.0f}, max {maximum:.0f}", flush=True)


def run_clients(
    cluster: Cluster, call_ids: list[str], seconds: float, client_count: int, mean_pause: float
) -> list[float]:
    """Fetches `call_ids` with Zipf frequencies for `seconds`, starting with a cold page cache."""
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(call_ids) + 1)))
    evict_page_cache(cluster)
    deadline = time.monotonic() + seconds

    def run_client(_: int) -> list[float]:
        latencies = []
        while time.monotonic() < deadline:
            time.sleep(random.uniform(0, 2 * mean_pause))
            (call_id,) = random.choices(call_ids, cum_weights=weights)
            latencies.append(time_command(cluster, "fetch", "-o", "-", "--", call_id))
        return latencies

    with ThreadPoolExecutor(client_count) as pool:
        return list(itertools.chain.from_iterable(pool.map(run_client, range(client_count))))


def run_https_clients(
    cluster: Cluster, call_ids: list[str], seconds: float, node_names: list[str]
) -> list[float]:
    """Fetches `call_ids` with equal frequencies for `seconds`, as the fleet test's clients do."""
    evict_page_cache(cluster)
    deadline = time.monotonic() + seconds

    def run_client(client_index: int) -> list[float]:
        url = cluster.nodes[node_names[client_index % len(node_names)]].url
        client = DumpClient(url, cluster.client_environment)
        latencies = []
        while time.monotonic() < deadline:
            time.sleep(HTTPS_PAUSE_SECONDS)
            status, latency = client.time_fetch(call_id := random.choice(call_ids))
            if status != 200:
                raise HarnessError(f"the fetch of {call_id} from {url} gave status {status}")
            latencies.append(latency)
        return latencies

    with ThreadPoolExecutor(HTTPS_CLIENT_COUNT) as pool:
        return list(itertools.chain.from_iterable(pool.map(run_client, range(HTTPS_CLIENT_COUNT))))


def limit_link_rates(cluster: Cluster, megabits_per_second: int) -> None:
    """Limits each direction of each node's management link."""
    queue = ("root", "tbf", "rate", f"{megabits_per_second}mbit", "burst", "256kb", "latency", "100ms")
    for node in cluster.description["nodes"]:
        ends = {node["namespace"]: "management"}
        ends[cluster.description["hub_namespace"]] = node["management_peer"]
        for namespace, interface_name in ends.items():
            run_command("tc", "-n", namespace, "qdisc", "add", "dev", interface_name, *queue)


def measure_fetches(cluster: Cluster, call_ids: list[str], seconds: float, client_count: int) -> None:
    print_latencies("HTTPS", run_https_clients(cluster, call_ids, seconds, ["index1", "index2", "index3"]))
    print_latencies("fetch", run_clients(cluster, call_ids, seconds, client_count, MEAN_PAUSE_SECONDS))
    print_latencies("fetch without pauses", run_clients(cluster, call_ids, seconds, client_count, 0))
    for node, fault in (("store1", signal.SIGSTOP), ("index1", signal.SIGSTOP), ("index1", signal.SIGKILL)):
        pid = cluster.nodes[node].get_pid()
        Timer(seconds / 4, os.kill, (pid, fault)).start()
        latencies = run_clients(cluster, call_ids, seconds, client_count, MEAN_PAUSE_SECONDS)
        print_latencies(f"fetch, {fault.name} to {node}", latencies)
        if fault == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
    with cluster.pause_node("store1"):
        latencies = run_https_clients(cluster, call_ids, seconds, ["index2", "index3"])
    print_latencies("HTTPS without both nodes", latencies)


def measure_single_commands(cluster: Cluster, call_id: str) -> None:
    for label, arguments in {
        "--version": ["--version"],
        "fetch of the longest call": ["fetch", "-o", "-", "--", call_id],
        "show of the longest call": ["show", "--", call_id],
        "search": ["search"],
        "status": ["status"],
    }.items():
        print_latencies(label, [time_command(cluster, *arguments) for _ in range(30)])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.system.latency", description=__doc__)
    parser.add_argument("--calls", type=int, default=2000, help="concurrent calls")
    parser.add_argument("--clients", type=int, default=50, help="concurrent fetch clients")
    parser.add_argument("--talk-seconds", type=int, default=180, help="duration of the longest fetched call")
    parser.add_argument("--phase-seconds", type=float, default=8, help="duration of each measurement")
    add_layout_option(parser)
    parser.add_argument("--link-mbit", type=int, help="rate of each node's link (default: unlimited)")
    arguments = parser.parse_args()
    phase_seconds = arguments.phase_seconds
    measurement_start = arguments.talk_seconds + SETUP_SECONDS + SEAL_SECONDS
    scenario = {
        "seed": secrets.randbelow(10**9),
        "concurrent_calls": arguments.calls,
        "duration_seconds": measurement_start + SINGLE_COMMAND_SECONDS + PHASE_COUNT * phase_seconds,
        "clock_spread_ms": 80,
        "scripted_calls": [{"talk_seconds": arguments.talk_seconds}],
    }
    calls = [call for call in list_calls(scenario) if call["end_seconds"] < measurement_start - SEAL_SECONDS]
    random.shuffle(calls)
    longest_call = max(calls, key=lambda call: float(call["end_seconds"] - call["start_seconds"]))
    topology = add_benchmark_nodes(get_topology(scenario), is_combined=arguments.combined)
    with start_cluster(topology) as cluster, play_traffic(cluster, scenario) as playback:
        if arguments.link_mbit:
            limit_link_rates(cluster, arguments.link_mbit)
        report_progress(f"Capturing for {measurement_start} s, seed {scenario['seed']}")
        playback.sleep_until(measurement_start)
        measure_single_commands(cluster, longest_call["call_ids"][0])
        measure_fetches(cluster, [call["call_ids"][0] for call in calls], phase_seconds, arguments.clients)


if __name__ == "__main__":
    run_program(main)
