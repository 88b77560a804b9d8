"""A cluster under load, with recording clients and a list of the faults that a test injects."""

import contextlib
import json
import os
import random
import shutil
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import asdict, replace
from pathlib import Path

from tools.harness.cluster import Cluster, JsonObject
from tools.harness.faults.history import Call, History
from tools.harness.faults.promises import Fault, HistoryChecker, Violation
from tools.harness.processes import CORE_COUNT, Argument
from tools.harness.traffic import Playback, list_calls, play_traffic

IS_FULL_SIZE = os.environ.get("CALLCAP_FULL_SIZE") == "1"
# Concurrent calls on the busiest relay.
RELAY_CALL_COUNT = 2000 if IS_FULL_SIZE else min(150, 30 * CORE_COUNT)
BASE_SCENARIO = {
    "concurrent_calls": RELAY_CALL_COUNT,
    "mean_talk_seconds": 40 if IS_FULL_SIZE else 15,
    "clock_spread_ms": 80,
}
# The target of 250 ms needs free cores. Without them, the bound is the timeout of a mirror write.
MAX_LOSS_SECONDS = 0.25 if IS_FULL_SIZE else 2
POLLED_CALL_COUNT = 90
# A healthy node publishes a packet within this time.
MAX_PUBLISH_LAG_SECONDS = 12
# The time after the traffic in which nodes publish what the last faults delayed.
CATCH_UP_SECONDS = 25


def list_report_violations(report: JsonObject) -> list[Violation]:
    return [Violation(kind, json.dumps(details)) for kind, details in report["violations"].items()]


class FaultRun:
    """`output_directory` receives the nodes' logs, the history, wrong dumps and summary.json."""

    def __init__(self, playback: Playback, output_directory: Path) -> None:
        self.playback = playback
        self.cluster = playback.cluster
        self.output_directory = output_directory
        self.history = History(self.cluster, output_directory / "revisions")
        self.faults: list[Fault] = []
        self.calls = [self._parse_call(call) for call in list_calls(playback.scenario)]
        self._polled_calls = random.Random(1).sample(self.calls, min(len(self.calls), POLLED_CALL_COUNT))
        self.history.start_clients(self._polled_calls)
        # Measurements for summary.json.
        self.figures: JsonObject = {}
        # The results of check_promises.
        self.violations: list[Violation] = []
        self.report: JsonObject = {}
        self.final_answers: dict[Call, JsonObject] = {}

    @contextlib.contextmanager
    def record_fault(
        self, start_seconds: float, name: str, node_name: str, loses_packets: bool = False
    ) -> Iterator[None]:
        """Waits until the scenario time `start_seconds`, and records the body as a fault."""
        self.playback.sleep_until(start_seconds)
        start = time.time()
        yield
        self.faults.append(Fault(name, node_name, start, time.time(), loses_packets))

    def get_lateness_seconds(self) -> float:
        """Returns how much later than planned the generator may have sent a packet."""
        return float(self.playback.wait_for_end()["max_lateness_ms"]) / 1000

    def check_calls(self, *arguments: Argument) -> JsonObject:
        """Fetches calls and compares them with the truth. Only faults that lose packets explain a gap."""
        return self._run_checker((fault for fault in self.faults if fault.loses_packets), *arguments)

    def check_promises(self) -> None:
        """Waits for the last seal, and checks every call's final dump and the whole history."""
        generator = self.playback.wait_for_end()
        time.sleep(CATCH_UP_SECONDS)
        self.report = self.check_calls()
        self.history.stop_clients()
        for call in self._polled_calls:
            self.history.fetch_call(call)
        durations = sorted(operation.result.end - operation.start for operation in self.history.operations)
        self.final_answers = self.history.look_up_calls(self.calls)
        # Until late data has arrived, any fault may cause a gap, also in the slices before it.
        delays = [replace(fault, start=fault.start - MAX_PUBLISH_LAG_SECONDS) for fault in self.faults]
        revision_report = self._run_checker(delays, "--history-directory", self.history.dump_directory)
        checker = HistoryChecker(self.faults, self.get_lateness_seconds(), self.history.get_dump_file)
        self.violations = [
            *list_report_violations(self.report),
            *list_report_violations(revision_report),
            *self._list_refusals(),
            *checker.find_violations(self.history.operations, self.history.exchanges),
        ]
        self.figures |= {
            "generator": generator,
            "answer_counts": dict(Counter(exchange.state for exchange in self.history.exchanges)),
            "early_answer_count": sum(exchange.is_early for exchange in self.history.exchanges),
            "revision_count": revision_report["call_count"],
            "operation_seconds": {"p99": durations[len(durations) * 99 // 100], "max": durations[-1]},
        }

    def save_results(self) -> None:
        self.history.stop_clients()
        self.history.write_exchanges(self.output_directory / "history.jsonl")
        summary = {
            "scenario": self.playback.scenario,
            "faults": [asdict(fault) for fault in self.faults],
            "violations": [asdict(violation) for violation in self.violations],
            "report": self.report,
            "figures": self.figures,
        }
        (self.output_directory / "summary.json").write_text(json.dumps(summary, indent=1))
        if not self.violations:
            shutil.rmtree(self.history.dump_directory)

    def _list_refusals(self) -> list[Violation]:
        """A refused request means that a node lacks a privilege which its roles need."""
        status = json.loads(self.cluster.run_client("status", "--json", exit_codes=(0, 1)).stdout)
        alerts = [alert for alert in status["alerts"] if alert["kind"] == "peer_refused"]
        return [Violation("peer_refused", json.dumps(alert)) for alert in alerts]

    def _parse_call(self, call: JsonObject) -> Call:
        origin = self.playback.scenario["start_unix_seconds"]
        start, end = origin + call["start_seconds"], origin + call["end_seconds"]
        return Call(call["index"], call["call_ids"][0], start, end, tuple(call["nodes"]))

    def _run_checker(self, outages: Iterable[Fault], *arguments: Argument) -> JsonObject:
        options: list[Argument] = ["--failure-directory", self.output_directory / "failures", *arguments]
        for outage in outages:
            options += ["--outage", outage.node_name, outage.start - MAX_LOSS_SECONDS, outage.end]
        return self.playback.check_calls(*options)


@contextlib.contextmanager
def start_fault_run(cluster: Cluster, scenario: JsonObject, output_directory: Path) -> Iterator[FaultRun]:
    """Starts the traffic and the clients. On exit, stops them and saves the results."""
    with play_traffic(cluster, scenario) as playback:
        run = FaultRun(playback, output_directory)
        try:
            yield run
        finally:
            run.save_results()
