"""Generates and checks traffic with callcap-traffic."""

import contextlib
import json
import shlex
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from subprocess import Popen

from tools.harness.cluster import Cluster, JsonObject
from tools.harness.evidence import create_evidence_directory
from tools.harness.processes import (
    CALLCAP_TRAFFIC,
    CORE_COUNT,
    REPOSITORY_ROOT,
    Argument,
    HarnessError,
    run_command,
    start_command,
)

# The time that the generator gets to load its speech and open its sockets.
STARTUP_SECONDS = 3
CARRIER_AUDIO_SECONDS = 18  # The further time in which one core runs the codecs of the carrier mix.
CALLS_PER_THREAD = 250
EXIT_CODES = (0, 1, 3)  # Of a check that has passed, has failed or is invalid.


def load_scenario(name: str) -> JsonObject:
    scenario: JsonObject = json.loads((REPOSITORY_ROOT / "tools" / "scenarios" / f"{name}.json").read_text())
    return scenario


def run_traffic_command(
    command: str, scenario: JsonObject, *arguments: Argument, environment: Mapping[str, str] | None = None
) -> JsonObject:
    """Returns the JSON output of a subcommand. A check that does not pass is not an error."""
    evidence_directory = create_evidence_directory("check") if command == "check" else None
    if evidence_directory and "--failure-directory" not in arguments:
        arguments += ("--failure-directory", evidence_directory)
    command_line: list[Argument] = [CALLCAP_TRAFFIC, command, json.dumps(scenario), *arguments]
    result = run_command(*command_line, exit_codes=EXIT_CODES, environment=environment)
    if evidence_directory:
        (evidence_directory / "command.txt").write_text(shlex.join(result.args) + "\n")
        (evidence_directory / "report.json").write_text(result.stdout)
    output: JsonObject = json.loads(result.stdout)
    return output


def get_topology(scenario: JsonObject) -> JsonObject:
    return run_traffic_command("topology", scenario)


def list_calls(scenario: JsonObject, *arguments: Argument) -> list[JsonObject]:
    lines = run_command(CALLCAP_TRAFFIC, "list", json.dumps(scenario), *arguments).stdout.splitlines()
    return [json.loads(line) for line in lines]


class Playback:
    """Traffic that is being sent, or has been sent, to a cluster's interfaces."""

    def __init__(
        self, cluster: Cluster, scenario: JsonObject, generator: Popen[str], send_log: Path | None = None
    ) -> None:
        self.cluster = cluster
        self.scenario = scenario
        self._generator = generator
        self._send_log = send_log
        self._result: JsonObject = {}

    def get_elapsed_seconds(self) -> float:
        return time.time() - float(self.scenario["start_unix_seconds"])

    def sleep_until(self, scenario_seconds: float) -> None:
        time.sleep(max(0.0, scenario_seconds - self.get_elapsed_seconds()))

    def wait_for_end(self) -> JsonObject:
        """Returns the generator's report once it has sent the last packet."""
        if not self._result:
            output, _ = self._generator.communicate()
            if self._generator.returncode != 0:
                raise HarnessError(f"callcap-traffic play exited with {self._generator.returncode}")
            self._result = json.loads(output)
        return self._result

    def check_calls(self, *arguments: Argument, client_count: int = min(CORE_COUNT, 8)) -> JsonObject:
        """Waits for the traffic to end and its calls to be sealed, and returns the checker's report."""
        options = ("--threads", client_count, "--max-lateness-ms", self.wait_for_end()["max_lateness_ms"])
        return self.run_checker(*options, *arguments)

    def run_checker(self, *arguments: Argument) -> JsonObject:
        """Returns the checker's report without waiting for the end of the traffic."""
        environment = dict(self.cluster.client_environment)
        if self._send_log:
            environment["CALLCAP_SEND_LOG"] = str(self._send_log)
        while True:
            is_playing = self._generator.poll() is None
            report = run_traffic_command("check", self.scenario, *arguments, environment=environment)
            # A check is invalid if it starts before the send log has the end of each selected call.
            if not (is_playing and self._send_log and "invalid_reason" in report):
                return report
            time.sleep(1)


@contextlib.contextmanager
def play_traffic(
    cluster: Cluster, scenario: JsonObject, extra_startup_seconds: float = 0, thread_count: int | None = None
) -> Iterator[Playback]:
    """Starts `scenario` in the background, and stops it on exit."""
    startup_seconds = STARTUP_SECONDS + CARRIER_AUDIO_SECONDS * (scenario.get("base_mix", "first") != "first")
    start_time = time.time() + startup_seconds + extra_startup_seconds
    scenario = {**scenario, "start_unix_seconds": round(start_time, 3)}
    thread_count = thread_count or 1 + scenario.get("concurrent_calls", 0) // CALLS_PER_THREAD
    options = ("--cluster", cluster.description_file, "--threads", min(CORE_COUNT, thread_count))
    send_log = cluster.description_file.with_name(f"send-log-{start_time:.6f}.txt")
    command = ("env", f"CALLCAP_SEND_LOG={send_log}", CALLCAP_TRAFFIC, "play", json.dumps(scenario))
    with start_command(*command, *options) as generator:
        yield Playback(cluster, scenario, generator, send_log)
