"""Captures one long call in real time, and measures its fetch from cold data."""

import argparse
import json
import os
import time
from pathlib import Path

from bench.system.callcap_run import add_benchmark_nodes, evict_page_cache, read_peak_memory_bytes
from tools.harness.cluster import Cluster, start_cluster
from tools.harness.processes import HarnessError
from tools.harness.program import report_progress, run_program
from tools.harness.traffic import get_topology, list_calls, play_traffic

SEAL_SECONDS = 60
API_NODE = "index1"


def count_read_calls(cluster: Cluster) -> int:
    """Returns the read system calls of the threads that read segments and the index for clients."""
    threads = [
        thread for node in cluster.nodes.values() for thread in Path(f"/proc/{node.get_pid()}/task").iterdir()
    ]
    return sum(
        int((thread / "io").read_text().partition("syscr:")[2].split()[0])
        for thread in threads
        if (thread / "comm").read_text().strip() == "query"
    )


def measure_fetch(cluster: Cluster, call_id: str) -> None:
    node = cluster.nodes[API_NODE]
    output_file = cluster.directory / "call.pcapng"
    evict_page_cache(cluster)
    Path(f"/proc/{node.get_pid()}/clear_refs").write_text("5")  # Resets the peak to the current size.
    memory_bytes, read_count = read_peak_memory_bytes(node.get_pid()), count_read_calls(cluster)
    start = time.monotonic()
    cluster.run_client("fetch", call_id, "--url", node.url, "-o", output_file)
    print(
        f"{time.monotonic() - start:.2f} s, {output_file.stat().st_size / 1e6:.0f} MB, "
        f"{count_read_calls(cluster) - read_count} reads, "
        f"{(read_peak_memory_bytes(node.get_pid()) - memory_bytes) / 2**20:.0f} MiB more on {API_NODE}"
    )
    os.remove(output_file)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.system.long_call", description=__doc__)
    parser.add_argument("--seconds", type=int, default=3600, help="duration of the call")
    scenario = {"concurrent_calls": 0, "scripted_calls": [{"talk_seconds": parser.parse_args().seconds}]}
    (call,) = list_calls(scenario)
    with start_cluster(add_benchmark_nodes(get_topology(scenario))) as cluster:
        report_progress("Capturing the call")
        with play_traffic(cluster, scenario) as playback:
            playback.wait_for_end()
        time.sleep(SEAL_SECONDS)
        for _ in range(3):
            measure_fetch(cluster, call["call_ids"][0])
        start = time.monotonic()
        cluster.run_client("show", call["call_ids"][0])
        print(f"show: {time.monotonic() - start:.2f} s")
        check = playback.check_calls()
        if not check["passed"]:
            raise HarnessError(f"the run does not count:\n{json.dumps(check, indent=1)}")
        print(f"Check passed, {check['gap_share']:.4%} of observations in gaps")


if __name__ == "__main__":
    run_program(main)
