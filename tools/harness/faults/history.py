"""Clients that look up and fetch calls during a run, and record every request and answer."""

import contextlib
import hashlib
import http.client
import json
import random
import threading
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import asdict, dataclass, field
from pathlib import Path

from tools.harness.cluster import Cluster, JsonObject, get_call_path

CLIENT_COUNT = 3
BULK_LOOKUP_THREAD_COUNT = 8
REQUEST_INTERVAL_SECONDS = 0.25
# Like `callcap fetch`, a client also asks the next node if the previous one is slow.
HEDGE_DELAY_SECONDS = 0.5
# One call in this many has a client that waits for its early seal, and repeats that request later.
EARLY_CALL_INTERVAL = 5
EARLY_REQUEST_DELAYS_SECONDS = (2, 12)
# A request to a paused node occupies a thread until its timeout.
MAX_PENDING_REQUEST_COUNT = 400


@dataclass(frozen=True)
class Call:
    """The generator's truth about a call. Times are Unix seconds."""

    index: int
    call_id: str
    start: float
    end: float
    nodes: tuple[str, ...]


@dataclass
class Exchange:
    """One request and its answer. `state` is "unavailable" also after a transport error."""

    call: Call
    node_name: str
    start: float
    end: float = 0
    state: str = "unavailable"
    answer: JsonObject = field(default_factory=dict)
    revision: str = ""
    dump_digest: str = ""
    is_revocable: bool = False
    accepts_early_seal: bool = False  # Of the request.
    is_early: bool = False


@dataclass(frozen=True)
class Operation:
    """A lookup or fetch as the user sees it: the first useful answer of any node."""

    start: float
    result: Exchange


class History:
    """Thread-safe. Saves the manifest and dump of each revision in `dump_directory`."""

    def __init__(self, cluster: Cluster, dump_directory: Path) -> None:
        self.exchanges: list[Exchange] = []
        self.operations: list[Operation] = []
        self.dump_directory = dump_directory
        self._cluster = cluster
        self._node_names = [node.name for node in cluster.nodes.values() if "index" in node.roles]
        self._executor = ThreadPoolExecutor(MAX_PENDING_REQUEST_COUNT)
        self._is_stopping = threading.Event()
        self._clients: list[Future[None]] = []
        dump_directory.mkdir()

    def get_dump_file(self, exchange: Exchange) -> Path:
        return self.dump_directory / f"{exchange.call.index}-{exchange.revision}.pcapng"

    def start_clients(self, calls: list[Call]) -> None:
        """Each client requests its share of `calls` repeatedly, from the start of each call."""
        for index in range(CLIENT_COUNT):
            self._clients.append(self._executor.submit(self._run_client, calls[index::CLIENT_COUNT]))
        self._clients.append(self._executor.submit(self._run_early_client, calls[::EARLY_CALL_INTERVAL]))

    def stop_clients(self) -> None:
        self._is_stopping.set()
        for client in self._clients:
            client.result()

    def write_exchanges(self, output_file: Path) -> None:
        output_file.write_text("".join(json.dumps(asdict(exchange)) + "\n" for exchange in self.exchanges))

    def look_up_calls(self, calls: list[Call]) -> dict[Call, JsonObject]:
        node_name = self._run_operation(calls[0], "").node_name
        with ThreadPoolExecutor(BULK_LOOKUP_THREAD_COUNT) as executor:
            exchanges = executor.map(lambda call: self._run_operation(call, "", node_name), calls)
            return {exchange.call: exchange.answer for exchange in exchanges}

    def fetch_call(self, call: Call) -> None:
        lookup = self._run_operation(call, "")
        self._save_manifest(lookup, self._run_operation(call, "/pcapng"))

    def _save_manifest(self, lookup: Exchange, fetch: Exchange) -> None:
        if fetch.dump_digest and lookup.revision == fetch.revision:
            self.get_dump_file(fetch).with_suffix(".json").write_text(json.dumps(lookup.answer))

    def _run_client(self, calls: list[Call]) -> None:
        while not self._is_stopping.wait(REQUEST_INTERVAL_SECONDS):
            if started_calls := [call for call in calls if call.start < time.time()]:
                self.fetch_call(random.choice(started_calls))

    def _run_early_client(self, calls: list[Call]) -> None:
        requests = [(call.end + delay, call) for call in calls for delay in EARLY_REQUEST_DELAYS_SECONDS]
        fetches = []
        for request_time, call in sorted(requests, key=lambda request: request[0]):
            if self._is_stopping.wait(max(0.0, request_time - time.time())):
                break
            fetches.append(self._executor.submit(self._fetch_early_revision, call))
        for fetch in fetches:
            fetch.result()

    def _fetch_early_revision(self, call: Call) -> None:
        """These requests wait by design, so they are no operations with a time limit."""
        lookup = self._send_request(call, random.choice(self._node_names), "", "early-seal")
        if lookup.state == "sealed":
            fetch = self._send_request(call, random.choice(self._node_names), "/pcapng", "early-seal")
            self._save_manifest(lookup, fetch)

    def _run_operation(self, call: Call, path_suffix: str, first_node_name: str = "") -> Exchange:
        start = time.time()
        node_names = random.sample(self._node_names, len(self._node_names))
        node_names.sort(key=lambda name: name == first_node_name)
        pending: set[Future[Exchange]] = set()
        while True:
            if node_names:
                pending.add(self._executor.submit(self._send_request, call, node_names.pop(), path_suffix))
            finished, pending = wait(pending, HEDGE_DELAY_SECONDS, FIRST_COMPLETED)
            results = [future.result() for future in finished]
            answers = [result for result in results if result.state != "unavailable"]
            if answers or not (pending or node_names):
                exchange = (answers or results)[0]
                self.operations.append(Operation(start, exchange))
                return exchange

    def _send_request(
        self, call: Call, node_name: str, path_suffix: str, preference: str = "final-seal"
    ) -> Exchange:
        exchange = Exchange(call, node_name, time.time(), accepts_early_seal=preference != "final-seal")
        path = get_call_path(call.call_id) + path_suffix
        try:
            response = self._cluster.get_resource(node_name, path, preference=preference)
        except (OSError, http.client.HTTPException) as error:
            exchange.answer = {"message": repr(error)}
        else:
            if path_suffix and response.status == 200:
                exchange.state, exchange.revision = "sealed", response.headers["Callcap-Revision"]
                exchange.is_revocable = response.headers.get("Callcap-End-Confirmed") == "false"
                exchange.is_early = "Callcap-Complete-Until" in response.headers
                exchange.dump_digest = hashlib.sha256(response.body).hexdigest()
                with contextlib.suppress(FileExistsError), self.get_dump_file(exchange).open("xb") as file:
                    file.write(response.body)
            else:
                exchange.answer = json.loads(response.body)
                exchange.state = exchange.answer["state"]
                exchange.revision = exchange.answer.get("revision", "")
                exchange.is_revocable = (exchange.state == "sealed"
                                         and exchange.answer.get("is_end_confirmed") is False)
                exchange.is_early = (exchange.state == "sealed"
                                     and exchange.answer.get("final_sealed_at", "") is None)
                for unchecked_key in ("streams", "media_path", "events", "legs"):
                    exchange.answer.pop(unchecked_key, None)
        exchange.end = time.time()
        self.exchanges.append(exchange)
        return exchange
