"""Times the early seals of a sample of calls while their traffic runs."""

import json
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from tools.harness.cluster import JsonObject, get_call_path
from tools.harness.processes import CALLCAP, run_command
from tools.harness.traffic import Playback, list_calls

POLL_INTERVAL_SECONDS = 0.25
# A client starts this long before the hang-up, at a random phase of its polling interval.
LEAD_SECONDS = (1, 2)
# The sampled calls end while the load is full, and are sealed before it stops.
MARGIN_SECONDS = 10


@dataclass(frozen=True)
class Sample:
    call: JsonObject
    delay_seconds: float  # From the hang-up.
    manifest: JsonObject


class EarlySealProbe:
    """Runs `callcap fetch --wait` for `call_count` calls, and polls the manifests of as many others."""

    def __init__(self, playback: Playback, call_count: int) -> None:
        self._playback = playback
        self._cluster = playback.cluster
        self._node_names = [node.name for node in self._cluster.nodes.values() if "index" in node.roles]
        self._directory = self._cluster.directory / "early-revisions"
        self._directory.mkdir()
        last_end = playback.scenario["duration_seconds"] - MARGIN_SECONDS
        calls = [call for call in list_calls(playback.scenario) if call["end_seconds"] < last_end]
        calls = random.Random(1).sample(calls, min(len(calls), 2 * call_count))
        executor = ThreadPoolExecutor(len(calls))
        self._fetches = [executor.submit(self._fetch_call, call) for call in calls[::2]]
        self._lookups = [executor.submit(self._poll_call, call) for call in calls[1::2]]

    def summarize_samples(self) -> JsonObject:
        """Call it after the last final seal."""
        fetches, lookups = ([task.result() for task in tasks] for tasks in (self._fetches, self._lookups))
        clean = [sample for sample in fetches + lookups if is_early(sample)]
        revised = [sample for sample in clean if self._is_revised(sample)]
        return {
            "call_count": len(fetches + lookups),
            "clean_share": len(clean) / len(fetches + lookups),
            "revised_share": len(revised) / max(1, len(clean)),
            "seal_seconds": summarize_delays(lookups),
            "fetch_wait_seconds": summarize_delays(fetches),
            "check": self._playback.check_calls("--history-directory", self._directory),
        }

    def _get_manifest(self, call: JsonObject, preference: str = "") -> JsonObject:
        path = get_call_path(call["call_ids"][0])
        response = self._cluster.get_resource(random.choice(self._node_names), path, preference=preference)
        manifest: JsonObject = json.loads(response.body)
        return manifest

    def _is_revised(self, sample: Sample) -> bool:
        return bool(self._get_manifest(sample.call, "final-seal")["revision"] != sample.manifest["revision"])

    def _run_fetch(self, call: JsonObject) -> Path:
        output_file = self._directory / f"{call['index']}-first.pcapng"
        environment = self._cluster.client_environment | {"CALLCAP_FINAL_SEAL": "0"}
        run_command(CALLCAP, "fetch", call["call_ids"][0], "--wait", "-o", output_file,
                    exit_codes=range(7), environment=environment)
        return output_file

    def _fetch_call(self, call: JsonObject) -> Sample:
        start = call["end_seconds"] - random.uniform(*LEAD_SECONDS)
        self._playback.sleep_until(max(start, call["start_seconds"]))
        output_file = self._run_fetch(call)
        delay = self._playback.get_elapsed_seconds() - call["end_seconds"]
        sample = Sample(call, delay, self._get_manifest(call))
        if is_early(sample):
            output_file.with_suffix(".json").write_text(json.dumps(sample.manifest))
        else:
            output_file.unlink(missing_ok=True)
        return sample

    def _poll_call(self, call: JsonObject) -> Sample:
        self._playback.sleep_until(call["end_seconds"])
        while (manifest := self._get_manifest(call))["state"] in ("not_yet_sealed", "not_found"):
            if self._playback.get_elapsed_seconds() > call["end_seconds"] + 60:
                break
            time.sleep(POLL_INTERVAL_SECONDS)
        return Sample(call, self._playback.get_elapsed_seconds() - call["end_seconds"], manifest)


def is_early(sample: Sample) -> bool:
    return bool(sample.manifest["state"] == "sealed" and sample.manifest["final_sealed_at"] is None)


def summarize_delays(samples: list[Sample]) -> JsonObject:
    """Considers the calls with a clean end."""
    delays = [sample.delay_seconds for sample in samples if is_early(sample)]
    if len(delays) < 2:
        return {}
    percentiles = statistics.quantiles(delays, n=100, method="inclusive")
    return {"p50": percentiles[49], "p99": percentiles[98], "max": max(delays)}
