"""Runs local clusters of several sizes with the same load per node, and prints the cost of a node."""

import argparse
import json
import secrets
from pathlib import Path

from bench.scale.loopback_cluster import enter_new_network_namespace
from bench.scale.measurement import Workload, measure_cluster
from tools.harness.cluster import JsonObject, add_layout_option
from tools.harness.program import run_program

# Each has a label, a key and a factor.
NODE_ROWS = (
    ("CPU, ms/s", "process_cpu_seconds_per_second", 1e3),
    ("memory, MB", "process_memory_bytes", 1e-6),
    ("connections", "rpc_connections", 1),
    ("handshakes/s", "rpc_handshakes_per_second", 1),
    ("sent requests/s", "rpc_requests_per_second", 1),
    ("sent control kB/s", "rpc_control_bytes_per_second", 1e-3),
)
CLUSTER_ROWS = (
    ("CPU of etcd, ms/s", "etcd_cores", 1e3),
    ("CPU per observation, us", "cpu_seconds_per_observation", 1e6),
    ("`callcap status`, ms", "status_seconds", 1e3),
    ("nodes with problems", "nodes_with_problems", 1),
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.scale", description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[20, 100, 400, 1000], help="cluster sizes")
    parser.add_argument("--calls-per-node", type=int, default=10, help="concurrent calls per sniffer")
    parser.add_argument("--packet-rate-divisor", type=int, default=50, help="divides the RTP packet rate")
    parser.add_argument("--warmup-seconds", type=int, default=60, help="the first seal takes 45 s")
    parser.add_argument("--measured-seconds", type=int, default=20)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: a new one")
    add_layout_option(parser)
    parser.add_argument("--log-directory", type=Path, help="keep the nodes' logs in this directory")
    parser.add_argument("--output-file", type=Path, help="write all figures as JSON")
    return parser.parse_args()


def print_table(results: dict[int, JsonObject]) -> None:
    print(f"{'nodes':36}" + "".join(f"{node_count:10}" for node_count in results))
    for group in ("sniffer", "index", "store", "cluster"):
        if not all(group in result for result in results.values()):
            continue
        for label, key, factor in CLUSTER_ROWS if group == "cluster" else NODE_ROWS:
            values = "".join(f"{result[group][key] * factor:10.1f}" for result in results.values())
            print(f"{f'{group}: {label}':36}{values}")


def main() -> None:
    arguments = parse_arguments()
    enter_new_network_namespace()
    workload = Workload(
        arguments.calls_per_node,
        arguments.packet_rate_divisor,
        arguments.warmup_seconds,
        arguments.measured_seconds,
        arguments.seed,
        arguments.combined,
    )
    results = {count: measure_cluster(count, workload, arguments.log_directory) for count in arguments.nodes}
    print(workload)
    print_table(results)
    if arguments.output_file:
        arguments.output_file.write_text(json.dumps(results, indent=2) + "\n")


run_program(main)
