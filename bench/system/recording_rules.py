"""Measures the CPU cost of recording rules: two clusters capture the same traffic at the same time."""

import argparse
import contextlib
import secrets
import time
from concurrent.futures import ThreadPoolExecutor

from bench.system.measurement import measure_steady_state
from tools.harness.cluster import Cluster, JsonObject, add_dedicated_nodes, start_cluster
from tools.harness.program import report_progress, run_program
from tools.harness.traffic import get_topology, play_traffic

# An index node reads all rules repeatedly for this long after a change.
SETTLING_SECONDS = 15


def add_rules(cluster: Cluster, count: int) -> None:
    """The rules select no call, so that both clusters encode the same payloads."""

    def add_rule(index: int) -> None:
        selections = [
            f"--number=+3360{index:07}",
            f"--peer=2001:db8:ffff:{index:x}::/64",
            f"--header=X-Id={index}",
        ]
        cluster.run_client("rule", "add", selections[index % 3], "--record=headers")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add_rule, range(count)))


def measure_cpu(cluster: Cluster, scenario: JsonObject) -> float:
    """Returns the nanoseconds per observation, over all nodes."""
    with play_traffic(cluster, scenario) as playback:
        state = measure_steady_state(playback, {name: node.get_pid() for name, node in cluster.nodes.items()})
        playback.wait_for_end()
    return 1e9 * sum(state.cpu_seconds_by_process.values()) / state.observation_count


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.system.recording_rules", description=__doc__)
    parser.add_argument("--rules", type=int, default=10_000)
    parser.add_argument("--calls", type=int, default=1000, help="concurrent calls")
    parser.add_argument("--seconds", type=int, default=120, help="duration of each run")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    scenario = {"concurrent_calls": arguments.calls, "duration_seconds": arguments.seconds}
    topology = add_dedicated_nodes(get_topology(scenario))
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        clusters = [stack.enter_context(start_cluster(topology)) for _ in range(2)]
        report_progress(f"Adding {arguments.rules} rules")
        add_rules(clusters[1], arguments.rules)
        time.sleep(SETTLING_SECONDS)
        for _ in range(arguments.runs):
            scenarios = [{**scenario, "seed": secrets.randbelow(10**9)}] * 2
            without_rules, with_rules = pool.map(measure_cpu, clusters, scenarios)
            print(
                f"{without_rules:.0f} ns per observation without rules, {with_rules:.0f} ns with them: "
                f"{with_rules / without_rules - 1:+.1%}",
                flush=True,
            )


if __name__ == "__main__":
    run_program(main)
