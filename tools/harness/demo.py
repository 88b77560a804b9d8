"""Starts a local cluster, runs calls through it and fetches one that has one-way audio."""

import argparse
import json
import os
import shlex
import signal
import sys
import time
from pathlib import Path

from tools.harness.cluster import Cluster, JsonObject, add_dedicated_nodes, start_cluster
from tools.harness.processes import HarnessError
from tools.harness.program import report_progress, run_program
from tools.harness.traffic import Playback, get_topology, list_calls, load_scenario, play_traffic

EXIT_NOT_YET_SEALED = 3
SEAL_DEADLINE_SECONDS = 60


def show_command(cluster: Cluster, *arguments: str, exit_code: int = 0) -> None:
    result = cluster.run_client(*arguments, exit_codes=(exit_code,))
    print(f"\n$ callcap {shlex.join(arguments)}\n{result.stdout}{result.stderr}", flush=True)


def wait_for_seal(playback: Playback, call: JsonObject) -> None:
    playback.sleep_until(call["end_seconds"])
    report_progress("The call has ended. Retransmissions can follow for 37 s, so sealing takes about 45 s")
    while (delay := playback.get_elapsed_seconds() - call["end_seconds"]) < SEAL_DEADLINE_SECONDS:
        result = playback.cluster.run_client("show", call["call_ids"][0], exit_codes=(0, EXIT_NOT_YET_SEALED))
        if result.returncode == 0:
            report_progress(f"The call is sealed, {delay:.0f} s after its end")
            return
        if sys.stderr.isatty():
            print(f"    {delay:.0f} s", end="\r", file=sys.stderr, flush=True)
        time.sleep(1)


def verify_calls(playback: Playback) -> None:
    report_progress("Comparing every call's dump with the packets that were sent")
    report = playback.check_calls()
    if not report["passed"]:
        raise HarnessError(f"the dumps differ from the traffic:\n{json.dumps(report, indent=1)}")
    print(
        f"{report['exact_call_count']} of {report['call_count']} dumps are exact "
        f"({report['observation_count']:,} packets). "
        f"The slowest seal took {report['seal_delay_seconds']['max']:.0f} s "
        f"and the slowest fetch {1000 * report['fetch_seconds']['max']:.0f} ms.",
        flush=True,
    )


def investigate_call(playback: Playback, output_file: Path) -> None:
    cluster = playback.cluster
    calls = list_calls(playback.scenario)
    call = next(call for call in calls if call["is_scripted"])
    call_id = call["call_ids"][0]
    report_progress(f"Running {len(calls)} calls. The caller {call['from']} will hear nothing")
    playback.sleep_until(call["end_seconds"] - 1)
    show_command(cluster, "status")
    show_command(cluster, "fetch", call_id, "-o", str(output_file), exit_code=EXIT_NOT_YET_SEALED)
    wait_for_seal(playback, call)
    show_command(cluster, "search", "--from", call["from"])
    show_command(cluster, "show", call_id)
    show_command(cluster, "fetch", call_id, "-o", str(output_file))
    # A dump is readable only by its owner.
    os.chown(output_file, int(os.environ.get("SUDO_UID", -1)), int(os.environ.get("SUDO_GID", -1)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-file", type=Path, default=Path("build/one-way-audio.pcapng"))
    parser.add_argument("--keep-running", action="store_true", help="keep the cluster until Ctrl-C")
    arguments = parser.parse_args()

    scenario = load_scenario("demo")
    report_progress("Starting 6 sniffers with clocks 80 ms apart, 3 index nodes and 3 store nodes")
    with start_cluster(add_dedicated_nodes(get_topology(scenario))) as cluster:
        with play_traffic(cluster, scenario) as playback:
            investigate_call(playback, arguments.output_file)
            verify_calls(playback)
        if arguments.keep_running:
            report_progress(f"Press Ctrl-C to stop. The web page is at {cluster.description['urls'][0]}")
            for name, value in cluster.client_environment.items():
                print(f"export {name}={shlex.quote(value)}", flush=True)
            signal.pause()
        report_progress("Removing the cluster")
    report_progress(f"Open {arguments.output_file} in Wireshark")


if __name__ == "__main__":
    run_program(main)
