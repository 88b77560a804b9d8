"""Runs calls on a live cluster, and saves the recording and the cluster's answers."""

import contextlib
import http.client
import json
import math
import multiprocessing
import queue
import random
import ssl
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from tests.carrier.network import Network
from tests.carrier.plan import plan_calls
from tests.carrier.topology import ENDPOINTS
from tests.carrier.worker import run_worker
from tools.harness.cluster import get_call_path
from tools.harness.processes import HarnessError

CALL_RATE_PER_WORKER = 10
FIRST_FAILOVER_SECONDS, FAILOVER_INTERVAL_SECONDS = 15, 60
# The times after a call's end at which the client asks for it, until it is sealed.
LOOKUP_DELAYS_SECONDS = (10, 30, 40, 44, 47, 50, 53, 56, 58, 60, 65, 75)
CLIENT_THREAD_COUNT = 8


class Client:
    """Saves the dumps of a call in <index>-first/ when it is sealed, and in <index>-last/ if they change."""

    def __init__(self, cluster, output_directory):
        self.cluster, self.output_directory = cluster, output_directory
        self.tls_context = ssl.create_default_context(cafile=cluster.description["ca_file"])
        self.thread_state, self.revisions = threading.local(), {}
        output_directory.mkdir()

    def get_resource(self, path):
        """Each thread keeps a connection for 2 s, which is within the server's idle timeout."""
        state = self.thread_state
        if getattr(state, "expiry_time", 0) < time.monotonic():
            address = urllib.parse.urlsplit(random.choice(self.cluster.description["urls"])).netloc
            state.connection = http.client.HTTPSConnection(address, context=self.tls_context, timeout=60)
            state.expiry_time = time.monotonic() + 2
        headers = {"Authorization": f"Bearer {self.cluster.token}", "Prefer": "final-seal"}
        state.connection.request("GET", path, headers=headers)
        response = state.connection.getresponse()
        return response.status, response.read()

    def get_manifest(self, call_id):
        return json.loads(self.get_resource(get_call_path(call_id))[1])

    def fetch_call(self, index, call_ids, end_time):
        """Returns False if the call is not yet sealed."""
        delay_seconds = time.time() - end_time
        answers = [self.get_manifest(call_id) for call_id in call_ids]
        for answer in list(answers):
            if answer["state"] == "multiple_matches":
                answers.remove(answer)
                answers += [self.get_manifest(match["id"]) for match in answer["calls"]]
        if unsealed := [answer for answer in answers if answer["state"] != "sealed"]:
            (self.output_directory / f"{index}.unsealed").write_text(
                json.dumps(unsealed[0] | {"delay_seconds": delay_seconds})
            )
            return False
        manifests = {(answer["id"], answer["revision"]): answer for answer in answers}
        if self.revisions.get(index) == set(manifests):
            return True
        dumps = [self.get_resource(get_call_path(key[0]) + "/pcapng") for key in manifests]
        if any(status != 200 for status, _ in dumps):
            (self.output_directory / f"{index}.unsealed").write_text(
                json.dumps(
                    {"state": "download_failed", "message": str(dumps)[:300], "delay_seconds": math.inf}
                )
            )
            return False
        if any(self.get_manifest(key[0]).get("revision") != key[1] for key in manifests):
            return self.fetch_call(index, call_ids, end_time)
        directory = self.output_directory / f"{index}-{'last' if index in self.revisions else 'first'}"
        directory.mkdir()
        for manifest, (_, dump) in zip(manifests.values(), dumps):
            (directory / f"{manifest['id']}.json").write_text(json.dumps(manifest))
            (directory / f"{manifest['id']}.pcapng").write_bytes(dump)
        self.revisions[index] = set(manifests)
        return True


class LookupSchedule:
    """Looks up each call at LOOKUP_DELAYS_SECONDS after its end."""

    def __init__(self, client, executor):
        self.client, self.executor = client, executor
        self.calls, self.due_times, self.lookups = [], {}, {}

    def add_call(self, record):
        call = record["index"], tuple(record["call_ids"]), record["end_time"]
        self.calls.append(call)
        self.due_times[call] = [record["end_time"] + delay for delay in LOOKUP_DELAYS_SECONDS]

    def run_due_lookups(self):
        for call, lookup in list(self.lookups.items()):
            if lookup.done():
                del self.lookups[call]
                if lookup.result() or not self.due_times[call]:
                    del self.due_times[call]
        now = time.time()
        for call, due_times in self.due_times.items():
            if call not in self.lookups and due_times[0] <= now:
                del due_times[0]
                self.lookups[call] = self.executor.submit(self.client.fetch_call, *call)

    def fetch_last_revisions(self):
        list(self.executor.map(lambda call: self.client.fetch_call(*call), self.calls))


def start_workers(stack, network, seed, call_count, call_rate, records):
    sequences, worker_count = plan_calls(seed, call_count, call_rate), math.ceil(
        call_rate / CALL_RATE_PER_WORKER
    )
    namespaces = {name: network.hosts[name].namespace for name in ENDPOINTS}
    workers = [
        multiprocessing.Process(
            target=run_worker,
            args=(sequences[index::worker_count], seed, namespaces, index, worker_count, records),
        )
        for index in range(worker_count)
    ]
    for worker in workers:
        worker.start()
        stack.callback(worker.kill)
    return workers


def record_live_run(directory, seed, call_count, call_rate):
    """Writes input/ (tcpdump's record), calls.jsonl (the endpoints' records), live/ and logs/."""
    (directory / "logs").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        network = Network(stack, directory / "logs", seed, call_rate)
        network.start_recording()
        records = multiprocessing.Queue()
        workers = start_workers(stack, network, seed, call_count, call_rate, records)
        schedule = LookupSchedule(
            Client(network.cluster, directory / "live"),
            stack.enter_context(ThreadPoolExecutor(CLIENT_THREAD_COUNT)),
        )
        record_file = stack.enter_context((directory / "calls.jsonl").open("w"))
        failover_time = time.monotonic() + FIRST_FAILOVER_SECONDS
        while len(schedule.calls) < call_count or schedule.due_times:
            if any(worker.exitcode for worker in workers):
                raise HarnessError("an endpoint process failed")
            with contextlib.suppress(queue.Empty):
                record = records.get(timeout=0.1)
                print(json.dumps(record), file=record_file)
                schedule.add_call(record)
            schedule.run_due_lookups()
            if time.monotonic() > failover_time:
                failover_time += FAILOVER_INTERVAL_SECONDS
                network.move_floating_address()
        network.save_recording(directory / "input")
        schedule.fetch_last_revisions()
