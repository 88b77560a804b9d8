"""Runs one local cluster under load and measures its nodes."""

import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from bench.scale.loopback_cluster import LoopbackCluster, copy_speech_sample, start_loopback_cluster
from tools.harness.cluster import JsonObject
from tools.harness.processes import HarnessError, get_cpu_seconds
from tools.harness.program import report_progress
from tools.harness.traffic import get_topology

# The shares of the roles in a fleet of 400 machines. The other nodes are relays.
INDEX_SHARE = 9 / 400
STORE_SHARE = 40 / 400
PROXY_SHARE = 24 / 400
GATEWAY_SHARE = 120 / 400
RAMP_SECONDS = 30
STATUS_ATTEMPT_COUNT = 3
# etcd and each index node do the work of dozens of sniffers.
SNIFFER_NICENESS = 11


@dataclass(frozen=True)
class Workload:
    calls_per_node: int
    packet_rate_divisor: int
    warmup_seconds: int
    measured_seconds: int
    seed: int
    is_combined: bool


@dataclass(frozen=True)
class Sample:
    monotonic_seconds: float
    status_seconds: float
    etcd_cpu_seconds: float
    nodes: dict[str, JsonObject]


def count_index_nodes(node_count: int) -> int:
    return max(3, round(node_count * INDEX_SHARE))


def count_store_nodes(node_count: int, workload: Workload) -> int:
    return 0 if workload.is_combined else max(3, round(node_count * STORE_SHARE))


def build_scenario(node_count: int, workload: Workload) -> JsonObject:
    proxy_count = max(2, round(node_count * PROXY_SHARE))
    gateway_count = round(node_count * GATEWAY_SHARE)
    sniffer_count = node_count - count_index_nodes(node_count) - count_store_nodes(node_count, workload)
    return {
        "seed": workload.seed,
        "proxies": proxy_count,
        "relays": sniffer_count - proxy_count - gateway_count,
        "gateways": gateway_count,
        "concurrent_calls": workload.calls_per_node * sniffer_count,
        "packet_rate_divisor": workload.packet_rate_divisor,
        "ramp_seconds": RAMP_SECONDS,
        "duration_seconds": workload.warmup_seconds + workload.measured_seconds,
    }


def take_sample(cluster: LoopbackCluster, due_seconds: float) -> Sample:
    time.sleep(max(0.0, due_seconds - time.monotonic()))
    for _ in range(STATUS_ATTEMPT_COUNT):
        start, etcd_cpu_seconds = time.monotonic(), get_cpu_seconds(cluster.processes["etcd"].pid)
        nodes = {node["name"]: node for node in cluster.get_nodes() if node["metrics"]}
        if not (missing_count := len(cluster.processes) - 1 - len(nodes)):
            return Sample(start, time.monotonic() - start, etcd_cpu_seconds, nodes)
    raise HarnessError(f"{missing_count} nodes did not answer: lower --calls-per-node")


def summarize_role(first: Sample, last: Sample, role: str) -> dict[str, float]:
    """Returns the mean of each metric over the nodes whose first role is `role`. Counters become rates."""
    names = [name for name, node in last.nodes.items() if role == node["roles"][0]]
    pairs = [(first.nodes[name]["metrics"], last.nodes[name]["metrics"]) for name in names]
    seconds = last.monotonic_seconds - first.monotonic_seconds
    means = {"node_count": float(len(names))}
    for before, after in pairs:
        for name, value in after.items():
            if name.endswith("_total"):
                name, value = name.removesuffix("total") + "per_second", (value - before[name]) / seconds
            means[name] = means.get(name, 0) + value / len(pairs)
    return means


def summarize_samples(first: Sample, last: Sample) -> JsonObject:
    roles = {role: summarize_role(first, last, role) for role in ("sniffer", "index", "store")}
    roles = {role: means for role, means in roles.items() if means["node_count"]}
    sniffer = roles["sniffer"]
    seconds = last.monotonic_seconds - first.monotonic_seconds
    etcd_cores = (last.etcd_cpu_seconds - first.etcd_cpu_seconds) / seconds
    node_cores = sum(role["node_count"] * role["process_cpu_seconds_per_second"] for role in roles.values())
    observation_rate = sniffer["node_count"] * sniffer["sniffer_observations_per_second"]
    return {
        **roles,
        "cluster": {
            "etcd_cores": etcd_cores,
            "cpu_seconds_per_observation": (node_cores + etcd_cores) / observation_rate,
            "status_seconds": max(first.status_seconds, last.status_seconds),
            "nodes_with_problems": sum(bool(node["problems"]) for node in last.nodes.values()),
        },
        "problems": Counter(problem for node in last.nodes.values() for problem in node["problems"]),
    }


def measure_cluster(node_count: int, workload: Workload, log_directory: Path | None) -> JsonObject:
    scenario = build_scenario(node_count, workload)
    service_counts = count_index_nodes(node_count), count_store_nodes(node_count, workload)
    report_progress(f"Starting {node_count} nodes")
    roles = "--roles=sniffer,store" if workload.is_combined else "--roles=sniffer"
    sniffers = [node["name"] for node in get_topology(scenario)["nodes"]]
    with tempfile.TemporaryDirectory(prefix="callcap-") as name, start_loopback_cluster(
        Path(name),
        log_directory,
        {**scenario, "speech_directory": copy_speech_sample(Path(name) / "speech")},
        *service_counts,
        {name: (roles, f"--scenario-nodes={name}") for name in sniffers},
        SNIFFER_NICENESS,
    ) as cluster:
        report_progress(f"Playing {scenario['concurrent_calls']} concurrent calls")
        warmup_end = cluster.start_traffic() + workload.warmup_seconds
        first = take_sample(cluster, warmup_end)
        return summarize_samples(first, take_sample(cluster, warmup_end + workload.measured_seconds))
