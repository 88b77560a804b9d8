"""Measures fetch latency during the fleet test. It does not check dumps, so the client's CPU adds little."""

import bisect
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from bench.system.dump_client import DumpClient
from tools.harness.cluster import JsonObject
from tools.harness.traffic import list_calls

CLIENT_COUNT = 6
MAX_CALL_SECONDS = 180
SEAL_SECONDS = 60
INTERVAL_SECONDS = 30


def summarize_latencies(latencies: list[float]) -> JsonObject:
    ordered = sorted(latencies)
    ranks = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}
    percentiles = {
        name: round(1000 * ordered[int(rank * (len(ordered) - 1))]) for name, rank in ranks.items()
    }
    return {"count": len(ordered), **percentiles}


def measure_fetches(scenario: JsonObject) -> JsonObject:
    """Fetches random sealed calls until the traffic ends. Reads the clients' environment variables."""
    calls = sorted(
        (call["end_seconds"], call["call_ids"][0])
        for call in list_calls(scenario)
        if call["end_seconds"] - call["start_seconds"] <= MAX_CALL_SECONDS
    )
    urls = os.environ["CALLCAP_URL"].split(",")
    latencies: dict[int, list[float]] = {}
    failures: list[tuple[str, int]] = []

    def run_client(client_index: int) -> None:
        client = DumpClient(urls[client_index % len(urls)], os.environ)
        while (elapsed := time.time() - scenario["start_unix_seconds"]) < scenario["duration_seconds"]:
            time.sleep(0.05)
            sealed_count = bisect.bisect(calls, (elapsed - SEAL_SECONDS, ""))
            if sealed_count == 0:
                continue
            _, call_id = calls[random.randrange(sealed_count)]
            status, seconds = client.time_fetch(call_id)
            latencies.setdefault(int(elapsed - elapsed % INTERVAL_SECONDS), []).append(seconds)
            if status != 200:
                failures.append((call_id, status))

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(run_client, range(CLIENT_COUNT)))
    return {
        "all": summarize_latencies([latency for values in latencies.values() for latency in values]),
        "by_start_second": {second: summarize_latencies(values) for second, values in latencies.items()},
        "failure_count": len(failures),
        "first_failures": failures[:5],
    }
