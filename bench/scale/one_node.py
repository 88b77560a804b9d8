"""Measures the capacity of one relay or proxy, whose packets come from threads in its own process."""

import argparse
import contextlib
import json
import os
import secrets
import tempfile
import time
from collections import Counter
from pathlib import Path

from bench.scale.loopback_cluster import LoopbackCluster, enter_new_network_namespace, start_loopback_cluster
from bench.scale.measurement import take_sample
from tools.harness.cluster import JsonObject, add_layout_option
from tools.harness.processes import HarnessError, read_process_status
from tools.harness.program import report_progress, run_program
from tools.harness.traffic import get_topology, run_traffic_command

INDEX_NODE_COUNT = 3
CALLS_PER_GENERATOR_THREAD = 2500
SENT_SIZE_METRICS = ("rpc_data_bytes_total", "rpc_control_bytes_total")
# Each has a heading, a metric and a factor.
COLUMNS = (
    ("calls", "sniffer_active_calls", 1),
    ("shed", "sniffer_shed_calls_total", 1),
    ("dropped", "sniffer_dropped_packets_total", 1),
    ("pause ms", "sniffer_read_pause_seconds", 1e3),
    ("ckpt ms", "sniffer_checkpoint_seconds", 1e3),
    ("ckpt MB", "sniffer_checkpoint_bytes", 1e-6),
    ("ring %", "sniffer_ring_fill", 100),
    ("store %", "sniffer_store_utilization", 100),
    ("lag s", "sniffer_publish_lag_seconds", 1),
    ("mirrors", "sniffer_mirror_failures_total", 1),
    ("MiB", "process_memory_bytes", 2**-20),
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.scale.one_node", description=__doc__)
    parser.add_argument("--calls", type=int, default=20_000, help="concurrent calls")
    parser.add_argument("--seconds", type=int, default=120, help="duration of the traffic")
    parser.add_argument("--interval", type=int, default=10, help="seconds between the printed rows")
    parser.add_argument("--node", default="relay1", help="the node to measure")
    parser.add_argument("--scenario", type=json.loads, default={}, help="JSON that overrides scenario keys")
    parser.add_argument("--node-option", action="append", default=[], help="an argument for every sniffer")
    parser.add_argument("--store-nodes", type=int, default=10)
    add_layout_option(parser)
    parser.add_argument("--sample", type=int, default=500, help="number of calls to check; 0 checks none")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: a new one")
    parser.add_argument("--log-directory", type=Path, help="keep the nodes' logs in this directory")
    return parser.parse_args()


def build_scenario(arguments: argparse.Namespace) -> JsonObject:
    return {
        "seed": arguments.seed,
        "concurrent_calls": arguments.calls,
        "duration_seconds": arguments.seconds,
        "ramp_seconds": min(30, arguments.seconds // 3),
        "proxies": 1,
        "relays": 2,
        "gateways": 8,
        "zipf_exponent": 0,
        "capture_gateways": False,
        "mix": {"g729": 0, "srtp": 0},
        **arguments.scenario,
    }


def list_sniffers(scenario: JsonObject, arguments: argparse.Namespace) -> dict[str, list[str]]:
    """Returns each sniffer's options. The measured one has the packets and addresses of all of its role.

    One address has ports for only 14,000 calls.
    """
    roles = {node["name"]: node["role"] for node in get_topology(scenario)["nodes"]}
    merged = [name for name, role in roles.items() if role == roles[arguments.node]]
    sources = {name: [name] for name in roles if name not in merged} | {arguments.node: merged}
    options = [
        "--roles=sniffer,store" if arguments.combined else "--roles=sniffer",
        f"--generator-threads={1 + min(arguments.calls, 20_000) // CALLS_PER_GENERATOR_THREAD}",
        *arguments.node_option,
    ]
    return {name: ["--scenario-nodes=" + ",".join(nodes), *options] for name, nodes in sources.items()}


def read_cpu_seconds(pid: int) -> Counter[str]:
    """Returns the CPU time by thread name, without the generator. "total" includes finished threads."""
    ticks = Counter({"total": sum(map(int, read_process_status(pid)[11:13]))})
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, _, fields = (thread / "stat").read_text().partition("(")[2].rpartition(")")
            ticks["loop" if thread.name == str(pid) else name] += sum(map(int, fields.split()[11:13]))
    ticks["total"] -= ticks.pop("generator", 0)
    return Counter({name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()})


def sum_metric(nodes: dict[str, JsonObject], *names: str) -> float:
    return float(sum(node["metrics"].get(name, 0) for node in nodes.values() for name in names))


def print_rows(cluster: LoopbackCluster, start_seconds: float, arguments: argparse.Namespace) -> None:
    pid = cluster.processes[arguments.node].pid
    headings = ("second", "k obs/s", "sent", "cores", "capture", "loop", *(column[0] for column in COLUMNS))
    print("".join(f"{heading:>9}" for heading in headings))
    previous, previous_cpu = take_sample(cluster, start_seconds), read_cpu_seconds(pid)
    for second in range(arguments.interval, arguments.seconds + 1, arguments.interval):
        sample, cpu = take_sample(cluster, start_seconds + second), read_cpu_seconds(pid)
        seconds = sample.monotonic_seconds - previous.monotonic_seconds
        metrics, previous_metrics = (item.nodes[arguments.node]["metrics"] for item in (sample, previous))
        count = metrics["sniffer_observations_total"] - previous_metrics["sniffer_observations_total"]
        sent_size, wire_size = (
            sum_metric(sample.nodes, *names) - sum_metric(previous.nodes, *names)
            for names in (SENT_SIZE_METRICS, ("sniffer_observed_bytes_total",))
        )
        cores = [(cpu[name] - previous_cpu[name]) / seconds for name in ("total", "capture", "loop")]
        print(
            f"{second:9}{count / seconds / 1e3:9.0f}",
            *(f"{value:8.2f}" for value in (sent_size / max(1, wire_size), *cores)),
            *(f"{metrics.get(name, 0) * factor:8.0f}" for _, name, factor in COLUMNS),
            *sample.nodes[arguments.node]["problems"],
            flush=True,
        )
        previous, previous_cpu = sample, cpu


def main() -> None:
    arguments = parse_arguments()
    scenario = build_scenario(arguments)
    enter_new_network_namespace()
    sniffers = list_sniffers(scenario, arguments)
    service_counts = INDEX_NODE_COUNT, arguments.store_nodes
    report_progress(f"Starting a cluster for {json.dumps(scenario)}")
    with tempfile.TemporaryDirectory(prefix="callcap-") as name, start_loopback_cluster(
        Path(name), arguments.log_directory, scenario, *service_counts, sniffers
    ) as cluster:
        start_seconds = cluster.start_traffic()
        scenario["start_unix_seconds"] = time.time() - time.monotonic() + start_seconds
        print_rows(cluster, start_seconds, arguments)
        if not arguments.sample:
            return
        report_progress("Fetching and checking the calls")
        environment = cluster.get_client_environment()
        selection = ("--node", arguments.node, "--sample", arguments.sample)
        check = run_traffic_command("check", scenario, *selection, environment=environment)
    print(f"{check['exact_call_count']} of {check['call_count']} calls exact")
    if not check["passed"]:
        raise HarnessError(f"the run does not count:\n{json.dumps(check, indent=1)}")


if __name__ == "__main__":
    run_program(main)
