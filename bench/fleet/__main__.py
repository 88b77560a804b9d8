"""Runs one step of the fleet test on one machine. docs/development/testing.md lists the steps."""

import argparse
import json
import socket
import sys
from pathlib import Path

from bench.fleet.clock import measure_clock_offset_ms, request_start_seconds, serve_time
from bench.fleet.latency import measure_fetches
from bench.fleet.machine import Machine, list_nodes
from bench.fleet.machine_profile import profile_machine
from bench.fleet.profile_summary import summarize_profiles
from bench.fleet.report import measure_fleet
from tools.harness.processes import CALLCAP_TRAFFIC, CORE_COUNT, run_command
from tools.harness.program import run_program


def start_machine(arguments: argparse.Namespace) -> None:
    scenario = json.loads(arguments.scenario.read_text())
    nodes = list_nodes(scenario, arguments.index_count, arguments.store_count)
    machine = Machine(
        nodes[arguments.machine_index], arguments.host, arguments.directory, arguments.log_directory
    )
    machine.issue_certificate(arguments.credentials)
    if arguments.host == arguments.first_host:
        machine.start_etcd()
        machine.start_process("time", sys.executable, "-m", "bench.fleet", arguments.host, "serve-time")
    machine.start_node(arguments.first_host, arguments.node_options)


def play_share(arguments: argparse.Namespace) -> None:
    """Also writes the scenario with its start time to scenario.json in the machine's directory."""
    scenario = json.loads(arguments.scenario.read_text())
    scenario["start_unix_seconds"] = request_start_seconds(
        arguments.first_host, scenario["seed"], arguments.delay_seconds
    )
    scenario_file = arguments.directory / "scenario.json"
    scenario_file.write_text(json.dumps(scenario))
    if not (arguments.directory / "cluster.json").exists():
        return  # Only a sniffer has traffic.
    result = run_command(
        CALLCAP_TRAFFIC,
        "play",
        scenario_file,
        f"--cluster={arguments.directory}/cluster.json",
        f"--send-log={arguments.directory}/send-log.txt",
        f"--threads={max(1, CORE_COUNT * 3 // 4)}",
        f"--clock-correction-ms={measure_clock_offset_ms(arguments.first_host)}",
    )
    print(result.stdout)


def print_fetch_latency(arguments: argparse.Namespace) -> None:
    scenario = json.loads(arguments.scenario.read_text())
    end_seconds = arguments.end_seconds or scenario["duration_seconds"]
    print(json.dumps(measure_fetches(scenario, arguments.clients, end_seconds), indent=1))


def print_profile(arguments: argparse.Namespace) -> None:
    profile = profile_machine(arguments.host, arguments.log_directory, arguments.directory, arguments.seconds)
    print(json.dumps(profile))


def print_summary(arguments: argparse.Namespace) -> None:
    print(json.dumps(summarize_profiles([json.loads(file.read_text()) for file in arguments.files])))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.fleet", description=__doc__)
    parser.add_argument("first_host", type=socket.gethostbyname, help="runs etcd and the time server")
    commands = parser.add_subparsers(required=True)

    start = commands.add_parser("start", help="start this machine's node")
    start.set_defaults(action=start_machine)
    play = commands.add_parser("play", help="send this machine's share of the traffic")
    play.add_argument("--delay-seconds", type=int, default=60, help="until the traffic starts")
    play.set_defaults(action=play_share)
    serve = commands.add_parser("serve-time", help="answer the clock probes of `play`; `start` runs it")
    serve.set_defaults(action=lambda arguments: serve_time(arguments.first_host))
    fetch = commands.add_parser("fetch", help="measure fetch latency during the traffic")
    fetch.set_defaults(action=print_fetch_latency)
    fetch.add_argument("--clients", type=int, default=6)
    fetch.add_argument("--end-seconds", type=float, help="scenario time (default: its duration)")
    report = commands.add_parser("report", help="print CPU, traffic and disk per observation, and the totals")
    report.add_argument("--seconds", type=float, default=30)
    report.set_defaults(action=lambda arguments: print(json.dumps(measure_fleet(arguments.seconds))))
    profile = commands.add_parser("profile", help="print where this machine's time goes, during the traffic")
    profile.add_argument("--seconds", type=float, default=30, help="for the rates, and again for the phases")
    profile.set_defaults(action=print_profile)
    summarize = commands.add_parser("summarize", help="combine the outputs of `profile`")
    summarize.add_argument("files", type=Path, nargs="+")
    summarize.set_defaults(action=print_summary)
    for command in (start, profile):
        command.add_argument("--host", type=socket.gethostbyname, required=True, help="this machine")
        command.add_argument("--log-directory", type=Path, required=True)
    for command in (start, play, fetch):
        command.add_argument("--scenario", type=Path, required=True)
    for command in (start, play, profile):
        command.add_argument("--directory", type=Path, required=True, help="for this machine's data")
    start.add_argument("--machine-index", type=int, required=True)
    start.add_argument("--index-count", type=int, default=3)
    start.add_argument("--store-count", type=int, default=3, help="0 gives the sniffers the store role")
    start.add_argument("--credentials", type=Path, required=True, help="the output of `callcap init`")
    start.add_argument("node_options", nargs="*", help="after --, further options for `callcap node`")

    arguments = parser.parse_args()
    arguments.action(arguments)


run_program(main)
