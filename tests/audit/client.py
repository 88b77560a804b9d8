"""Clients that query every call on random nodes, failed ones included, and record each exchange."""

import heapq
import http.client
import random
import ssl
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, urlsplit

from .calls import Call, draw_calls
from .plan import Clock, Plan
from .record import Exchange, Record
from .traffic import uses_tls

PROCESS_COUNT = 4
SOCKET_TIMEOUT_SECONDS = 6
# Keeps an unresponsive node from occupying all threads of a process.
MAX_REQUESTS_PER_NODE = 6
RETRY_COUNT = 6
NO_CALL = -1
VIEW_RESOURCES = {"pcap": "pcap", "deduplicated": "pcapng?deduplicate=true",
                  "signaling_only": "pcapng?signaling_only=true", "audio": "wav", "messages": "messages"}

# A sequence of requests that yields the time at which it must be resumed.
Session = Iterator[float]


@dataclass(frozen=True)
class ApiAccess:
    urls_by_node: dict[str, str]
    ca_file: str
    admin_token: str


class Client:
    """Thread-safe. Uses a new connection for each request."""

    def __init__(self, plan: Plan, access: ApiAccess, record: Record, clock: Clock) -> None:
        self._plan = plan
        self._access = access
        self._record = record
        self._clock = clock
        self._context = ssl.create_default_context(cafile=access.ca_file)
        self._preference = "final-seal"
        self._lock = threading.Lock()
        self._request_counts: Counter[str] = Counter()

    def _send_once(self, call_index: int, operation: str, request: str, token: str) -> Exchange:
        with self._lock:
            node = min(self._access.urls_by_node, key=lambda name: (
                self._request_counts[name] >= MAX_REQUESTS_PER_NODE, random.random()))
            self._request_counts[node] += 1
        connection = http.client.HTTPSConnection(urlsplit(self._access.urls_by_node[node]).netloc,
                                                 timeout=SOCKET_TIMEOUT_SECONDS, context=self._context)
        method, path = request.split()
        start = self._clock.get_time()
        try:
            headers = {"Authorization": f"Bearer {token}", "Prefer": self._preference}
            connection.request(method, path, headers=headers)
            response = connection.getresponse()
            status, headers, body, error = response.status, dict(response.getheaders()), response.read(), ""
        except (OSError, http.client.HTTPException) as exception:
            status, headers, body, error = 0, {}, b"", repr(exception)
        end = self._clock.get_time()
        connection.close()
        with self._lock:
            self._request_counts[node] -= 1
        exchange = Exchange(call_index, operation, node, request, start, end, status, headers,
                            self._record.write_body(body), error)
        self._record.write_exchange(exchange)
        return exchange

    def _send(self, call_index: int, operation: str, request: str, token: str = "") -> Exchange:
        for _ in range(RETRY_COUNT):
            exchange = self._send_once(call_index, operation, request, token or self._access.admin_token)
            if exchange.status not in (0, 503):
                break
        return exchange

    def _download_dump(self, call: Call, operation: str, call_id: str, token: str = "") -> Exchange:
        return self._send(call.index, operation, f"GET /v1/calls/{quote(call_id)}/pcapng", token)

    def _fetch_leg(self, call: Call, call_id: str) -> int:
        """Fetches the manifest and dump, again if the revision changed in between. Returns the status."""
        for _ in range(RETRY_COUNT):
            manifest = self._send(call.index, "manifest", f"GET /v1/calls/{quote(call_id)}")
            if manifest.status != 200:
                break
            dump = self._download_dump(call, "dump", call_id)
            if dump.headers.get("Callcap-Revision") == self._record.read_json(manifest)["revision"]:
                break
        return manifest.status

    def fetch_all_legs(self, call: Call) -> None:
        for call_id in call.get_call_ids():
            self._fetch_leg(call, call_id)

    def follow_call(self, call: Call) -> Session:
        call_id = random.choice(call.get_call_ids())
        yield random.uniform(call.start, call.end + 5)
        self._fetch_leg(call, call_id)
        # A lookup can seal a call, so only half of the calls are polled.
        if call.index % 2:
            for delay in range(42, 60, 3):
                yield call.end + delay
                if self._fetch_leg(call, call_id) in (200, 410):
                    break
        yield call.end + 61
        status = self._fetch_leg(call, call_id)
        if status == 410 or (status == 200 and call.index % 10 == 0):
            self._search_call(call, "search")
        if status != 200:
            return
        if call.index % 20 == 3:
            self._download_views(call, call_id)
        if call.index % 100 in (2, 4):
            self._send(call.index, "keep", f"POST /v1/calls/{quote(call_id)}/keep")
        if call.index % 50 == 1:
            self._exercise_token(call, call_id)
        if call.index % 50 == 2:
            self.fetch_all_legs(call)
            for leg_call_id in call.get_call_ids():
                self._delete_leg(call, leg_call_id)
            self._fetch_leg(call, call_id)
            self._search_call(call, "search_deleted")

    def _delete_leg(self, call: Call, call_id: str) -> None:
        """CallCheck reports a refusal that no fault explains."""
        request = f"DELETE /v1/calls/{quote(call_id)}?include_kept=true"
        answer = self._send(call.index, "delete", request)
        error = self._record.read_json(answer).get("error") if answer.status == 409 else None
        if error == "call_may_include_other_call":
            self._send(call.index, "delete", f"{request}&include_other_call=true")

    def _search_call(self, call: Call, operation: str) -> None:
        key, number = random.choice([("from", call.get_caller_number()), ("to", call.get_callee_number())])
        text = random.choice([number, f"{number[:2]} ({number[2:5]}) {number[5:]}", f"{number}*"])
        if "headers" in self._plan.features and random.random() < 0.5:
            key, text = "header", f"X-Account={call.get_account()}"
        self._send(call.index, operation, f"GET /v1/calls?{key}={quote(text)}")

    def _download_views(self, call: Call, call_id: str) -> None:
        for operation, resource in VIEW_RESOURCES.items():
            if operation == "pcap" and uses_tls(self._plan, call):
                continue
            if operation != "audio" or "rejected" not in call.features:
                self._send(call.index, operation, f"GET /v1/calls/{quote(call_id)}/{resource}")
        dump = self._download_dump(call, "alias", f" Call-ID: {call_id} ")
        self._download_dump(call, "alias", dump.headers.get("Callcap-Id", call_id))

    def _exercise_token(self, call: Call, call_id: str) -> None:
        self._download_dump(call, "invalid_token", call_id, token=call.key)
        creation = self._send(call.index, "create_token", f"POST /v1/tokens/t{call.key}?scope=signaling")
        if creation.status != 200:
            return
        token = self._record.read_json(creation)["token"]
        self._download_dump(call, "signaling_dump", call_id, token)
        for request in (f"GET /v1/calls/{quote(call_id)}/wav", f"DELETE /v1/calls/{quote(call_id)}"):
            self._send(call.index, "out_of_scope", request, token)
        if self._send(call.index, "revoke_token", f"DELETE /v1/tokens/t{call.key}").status == 200:
            self._download_dump(call, "invalid_token", call_id, token)

    def read_pages(self, operation: str, path: str) -> None:
        request = first_request = f"GET {path}?page_size=1000"
        while True:
            page = self._send(NO_CALL, operation, request)
            if page.status != 200 or not (page_token := self._record.read_json(page)["next_page_token"]):
                return
            request = f"{first_request}&page_token={quote(page_token)}"


def run_sessions(sessions: list[Session], clock: Clock, thread_count: int) -> None:
    heap = sorted((next(session), index) for index, session in enumerate(sessions))
    lock = threading.Lock()

    def run_due_sessions() -> None:
        while True:
            with lock:
                if not heap:
                    return
                index = heapq.heappop(heap)[1] if heap[0][0] <= clock.get_time() else None
            if index is None:
                time.sleep(0.1)
            elif (resume_time := next(sessions[index], None)) is not None:
                with lock:
                    heapq.heappush(heap, (resume_time, index))

    with ThreadPoolExecutor(thread_count) as pool:
        for future in [pool.submit(run_due_sessions) for _ in range(thread_count)]:
            future.result()


def query_calls(plan: Plan, access: ApiAccess, record: Record, clock: Clock, calls: list[Call],
                is_sweep: bool) -> None:
    client = Client(plan, access, record, clock)
    if is_sweep:
        # The S3 service of the tests is behind a proxy in Python, which 96 concurrent downloads saturate.
        with ThreadPoolExecutor(4 if "object_store" in plan.features else 24) as pool:
            list(pool.map(client.fetch_all_legs, calls))
    else:
        run_sessions([client.follow_call(call) for call in calls], clock, thread_count=40)


def run_clients(plan: Plan, access: ApiAccess, record_directory: Path, is_sweep: bool) -> None:
    """Follows each call in real time or, if `is_sweep`, fetches all calls, their list and the audit log."""
    record, clock, calls = Record(record_directory), Clock(plan, record_directory, "client"), draw_calls(plan)
    with ProcessPoolExecutor(PROCESS_COUNT) as pool:
        futures = [pool.submit(query_calls, plan, access, record, clock, calls[index::PROCESS_COUNT],
                               is_sweep) for index in range(PROCESS_COUNT)]
        for future in futures:
            future.result()
    if is_sweep:
        client = Client(plan, access, record, clock)
        client.read_pages("listing", "/v1/calls")
        client.read_pages("audit_log", "/v1/audit")
