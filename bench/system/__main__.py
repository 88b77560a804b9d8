"""Measures disk use, CPU time, fetch latency and seal delay of a local cluster, beside other tools."""

import argparse
import functools
import json
import secrets
from pathlib import Path

from bench.system.callcap_run import DEFAULT_INDEX_NODE_COUNT, RunOptions, measure_callcap
from bench.system.fleet_disk import format_fleet_disk
from bench.system.measurement import Measurement, create_interfaces, measure_uncaptured_generator
from bench.system.peer_runs import (
    build_pcapsipdump_command,
    build_voipmonitor_command,
    measure_tcpdump,
    run_capture,
)
from tools.harness.cluster import JsonObject, add_layout_option
from tools.harness.processes import CORE_COUNT, HarnessError
from tools.harness.program import report_progress, run_program
from tools.harness.traffic import get_topology


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.system", description=__doc__)
    parser.add_argument("--calls", type=int, default=min(1000, 150 * CORE_COUNT), help="concurrent calls")
    parser.add_argument("--seconds", type=int, default=60, help="duration of the traffic")
    parser.add_argument("--relays", type=int, default=2, help="number of relays")
    parser.add_argument("--mix", choices=("first", "carrier", "dialer"), default="first")
    parser.add_argument("--relay-only", action="store_true", help="G.711 only, with no capture on gateways")
    parser.add_argument("--scenario", type=json.loads, default={}, help="JSON that overrides scenario keys")
    parser.add_argument("--node-option", action="append", default=[], help="an argument for every node")
    parser.add_argument("--index-nodes", type=int, default=DEFAULT_INDEX_NODE_COUNT)
    add_layout_option(parser)
    parser.add_argument("--sample", type=int, default=0, help="number of calls to check; default: all")
    parser.add_argument("--early-sample", type=int, default=0, help="number of early seals to time")
    parser.add_argument("--clients", type=int, default=min(8, CORE_COUNT), help="concurrent fetch clients")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: a new one")
    parser.add_argument("--fleet-disk", action="store_true", help="also measure the compacted index")
    parser.add_argument("--no-tcpdump", action="store_true", help="skip the tcpdump baseline")
    parser.add_argument("--pcapsipdump", type=Path, metavar="BINARY", help="also measure pcapsipdump")
    parser.add_argument("--voipmonitor", type=Path, metavar="BINARY", help="also measure VoIPmonitor")
    parser.add_argument("--output-file", type=Path, help="write all figures as JSON")
    return parser.parse_args()


def build_scenario(arguments: argparse.Namespace) -> JsonObject:
    return {
        "seed": arguments.seed,
        "concurrent_calls": arguments.calls,
        "duration_seconds": arguments.seconds,
        "relays": arguments.relays,
        "clock_spread_ms": 80,
        "capture_gateways": not arguments.relay_only,
        "base_mix": arguments.mix,
        "mix": {"g729": 0, "srtp": 0} if arguments.relay_only else {},
        **arguments.scenario,
    }


def measure_correlating_peers(arguments: argparse.Namespace, scenario: JsonObject) -> list[Measurement]:
    """These tools record media only where they also see its SIP, so they get only the gateways' traffic."""
    builders = {
        name: functools.partial(build_command, binary.resolve())
        for name, binary, build_command in (
            ("pcapsipdump", arguments.pcapsipdump, build_pcapsipdump_command),
            ("VoIPmonitor", arguments.voipmonitor, build_voipmonitor_command),
        )
        if binary
    }
    if not builders:
        return []
    scenario = {**scenario, "capture_gateways": True}
    topology = {"nodes": [node for node in get_topology(scenario)["nodes"] if node["role"] == "gateway"]}
    report_progress("Sending the gateways' traffic with no capture")
    uncaptured_seconds = measure_uncaptured_generator(topology, scenario)
    measurements = []
    for name, builder in builders.items():
        report_progress(f"Capturing the gateways' traffic with {name}")
        with create_interfaces(topology) as cluster:
            measurements.append(run_capture(name, builder, cluster, scenario, uncaptured_seconds))
    return measurements


def print_comparison(results: list[JsonObject]) -> None:
    print(f"\n{'':42}  {'whole run':46}  second half of the traffic")
    print(
        f"{'':20}  disk bytes/wire byte  observations/CPU-second  process ns  kernel ns"
        "  observations/CPU-second  process ns"
    )
    for result in results:
        steady = "  {steady_observations_per_cpu_second:23,.0f}  {steady_process_nanoseconds:10.0f}"
        dropped = f"  ({result['dropped_count']:,} dropped)" if result.get("dropped_count") else ""
        print(
            f"{result['tool']:20}  {result['disk_bytes_per_wire_byte']:20.3f}"
            f"  {result['observations_per_cpu_second']:23,.0f}"
            f"  {result['process_nanoseconds']:10.0f}  {result['kernel_nanoseconds']:9.0f}"
            f"{steady.format(**result) if 'steady_process_nanoseconds' in result else ''}{dropped}"
        )
    print("Only callcap's figures include an index and redundancy.\n")


def print_callcap_details(result: JsonObject) -> None:
    check, generator = result["check"], result["generator"]
    lines = {
        "Traffic": f"{generator['observation_count']:,} observations, {generator['wire_bytes']:,} bytes",
        "Disk": ", ".join(f"{name} {size / 1e6:,.1f} MB" for name, size in result["disk_bytes"].items())
        + f" (not counted) on {result['node_count']} nodes",
        "Per wire byte": f"{result['sent_bytes_per_wire_byte']:.2f} bytes sent between nodes, "
        f"{result['written_bytes_per_wire_byte']:.2f} written to disk",
        "Fleet disk": format_fleet_disk(result),
        "Check": f"{check['exact_call_count']:,} of {check['call_count']:,} calls exact, "
        f"{check['gap_share']:.4%} of observations in gaps",
        "Generator": f"at most {generator['max_lateness_ms']:,.0f} ms late",
    }
    for name, node in result["busiest_nodes"].items():
        lines[name] = f"{node['cores']:.3f} cores without the hook, {node['memory_bytes'] / 2**20:,.0f} MiB"
    for label, key, scale in (("Fetch ms", "fetch_seconds", 1000), ("Seal delay s", "seal_delay_seconds", 1)):
        lines[label] = ", ".join(f"{name} {scale * value:.1f}" for name, value in (check[key] or {}).items())
    if early := result.get("early_seals"):
        lines["Clean ends"] = (
            f"{early['clean_share']:.1%} of {early['call_count']} calls, "
            f"of which {early['revised_share']:.1%} got a later revision"
        )
        for label, key in (("Early seal s", "seal_seconds"), ("fetch --wait s", "fetch_wait_seconds")):
            lines[label] = ", ".join(f"{name} {value:.1f}" for name, value in early[key].items())
    for label, text in lines.items():
        print(f"{label:16}{text}")


def main() -> None:
    arguments = parse_arguments()
    scenario = build_scenario(arguments)
    topology = get_topology(scenario)
    load = f"{arguments.calls:,} calls for {arguments.seconds} s"
    print(f"{load}, {arguments.mix} mix, seed {arguments.seed}", flush=True)
    report_progress("Capturing the traffic with callcap")
    options = RunOptions(
        arguments.node_option, arguments.index_nodes, arguments.clients, arguments.sample, arguments.combined,
        arguments.early_sample,
        measures_fleet_disk=arguments.fleet_disk,
    )
    measurements = [measure_callcap(scenario, options)]
    if not arguments.no_tcpdump:
        report_progress("Sending the traffic with no capture")
        uncaptured_seconds = measure_uncaptured_generator(topology, scenario)
        report_progress("Capturing the traffic with tcpdump")
        measurements += measure_tcpdump(topology, scenario, uncaptured_seconds)
    measurements += measure_correlating_peers(arguments, scenario)

    results = [measurement.summarize_costs() for measurement in measurements]
    if arguments.output_file:
        arguments.output_file.write_text(json.dumps({"scenario": scenario, "results": results}, indent=1))
    print_comparison(results)
    print_callcap_details(results[0])
    if not results[0]["check"]["passed"]:
        raise HarnessError(f"the run does not count:\n{json.dumps(results[0]['check'], indent=1)}")
    if (early := results[0].get("early_seals")) and not early["check"]["passed"]:
        raise HarnessError(f"an early revision is wrong:\n{json.dumps(early['check'], indent=1)}")


if __name__ == "__main__":
    run_program(main)
