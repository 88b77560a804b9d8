"""Clients of recording rules, holds, erasures, call records and statistics."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from urllib.parse import quote

from tools.harness.cluster import Cluster

from ..calls import Call, draw_calls
from ..client import NO_CALL, ApiAccess, Session, run_sessions
from ..plan import Clock, Plan
from .layout import RETENTION_SECONDS
from .requests import THREAD_COUNT, PersistentClient, get_call_path

RULE_DELAY_SECONDS = 5
STATISTICS_INTERVAL_SECONDS = 10
EXPIRY_DELAY_SECONDS = 130
FOLLOW_QUERY = "since=1h&follow=true"


def is_held(call: Call) -> bool:
    return call.index % 20 == 11


def is_erased(call: Call) -> bool:
    return call.index % 20 == 13


def has_number_rule(plan: Plan, call: Call) -> bool:
    return "rules" in plan.features and call.index % 28 == 3 and call.start > 3 * RULE_DELAY_SECONDS


def add_service_rules(cluster: Cluster) -> None:
    for service in ("headers", "signaling"):
        cluster.run_client("rule", "add", "--header", f"X-Service={service}", "--record", service)
    time.sleep(RULE_DELAY_SECONDS)


class PolicyClient(PersistentClient):
    def _get_statistics_request(self, group: str) -> str:
        start = datetime.fromtimestamp(self._plan.start_unix_seconds // 60 * 60 - 60, timezone.utc)
        return f"GET /v1/stats?by={group}&interval={STATISTICS_INTERVAL_SECONDS}s&since={start:%FT%TZ}"

    def follow_number_rule(self, call: Call) -> Session:
        """The rule exists only around the call's start."""
        yield call.start - 2 * RULE_DELAY_SECONDS
        number = quote(call.get_callee_number())
        answer = self._send(call.index, "add_rule", f"POST /v1/rules?number={number}&record=headers")
        yield call.start + 1
        if answer.status == 200:
            self._send(call.index, "remove_rule", f"DELETE /v1/rules/{self._record.read_json(answer)['id']}")

    def follow_hold(self, call: Call) -> Session:
        number, path = quote(call.get_caller_number()), get_call_path(call.get_call_ids()[0])
        yield random.uniform(call.start - 10, call.end + 60)
        if self._send(call.index, "hold", f"POST /v1/holds?number={number}").status != 200:
            return
        for read_index, read_time in enumerate(self._draw_read_times()):
            yield max(read_time, call.answer + 15)
            self._send(call.index, "delete_held", f"DELETE {path}?include_other_call=true")
            if read_index == 0:
                self._send(call.index, "erase_held", f"POST /v1/erasures?number={number}")

    def follow_erasure(self, call: Call) -> Session:
        yield random.uniform(call.start + 1, call.end + 70)
        number = quote(random.choice([call.get_caller_number(), call.get_callee_number()]))
        answer = self._send(call.index, "erase", f"POST /v1/erasures?number={number}&include_other_call=true")
        if answer.status != 200:
            return
        request = f"GET /v1/subscriber-actions/{self._record.read_json(answer)['id']}"
        for read_time in self._draw_read_times():
            yield read_time
            self._send(call.index, "erasure_state", request)
            for call_id in call.get_call_ids():
                self._send(call.index, "erased_manifest", f"GET {get_call_path(call_id)}")

    def follow_withheld(self, call: Call) -> Session:
        yield call.end + 62
        self._send(call.index, "withheld", f"GET {get_call_path(call.get_call_ids()[0])}/withheld.pcapng")

    def _read_records(self, operation: str, query: str, cursor: str) -> str:
        """Returns the next cursor, once the export has no more lines or fails."""
        while True:
            request = f"GET /v1/export?{query}" + f"&cursor={cursor}" * bool(cursor)
            page = self._send(NO_CALL, operation, request)
            if page.status != 200:
                return cursor
            cursor = quote(page.headers["Callcap-Cursor"])
            if page.headers["Callcap-Has-More"] != "true":
                return cursor

    def follow_records(self) -> Session:
        cursor = ""
        while self._clock.get_time() < self._end_seconds:
            yield self._clock.get_time() + 1
            cursor = self._read_records("export_follow", FOLLOW_QUERY, cursor)

    def follow_statistics(self) -> Session:
        while self._clock.get_time() < self._end_seconds:
            yield self._clock.get_time() + 3
            self._send(NO_CALL, "statistics", self._get_statistics_request("node"))

    def read_final_state(self) -> None:
        pages = [item for item in self._record.read_exchanges()
                 if (item.operation, item.status) == ("export_follow", 200)]
        time.sleep(10)
        self._read_records("export_follow", FOLLOW_QUERY, quote(pages[-1].headers["Callcap-Cursor"]))
        self._read_records("export", "since=1h", "")
        for group in ("node", "peer"):
            self._send(NO_CALL, "final_statistics", self._get_statistics_request(group))

    def read_after_retention(self) -> None:
        due_time = self._plan.duration_seconds + RETENTION_SECONDS + EXPIRY_DELAY_SECONDS
        time.sleep(max(0, due_time - self._clock.get_time()))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda call: self._download_dump(call, "expired_dump", call.get_call_ids()[0]),
                          draw_calls(self._plan)))


def follow_policies(plan: Plan, access: ApiAccess, directory: Path, end_seconds: float) -> None:
    client, calls = PolicyClient(plan, access, directory, end_seconds), draw_calls(plan)
    sessions = [client.follow_records(), client.follow_statistics()]
    sessions += [client.follow_number_rule(call) for call in calls if has_number_rule(plan, call)]
    sessions += [client.follow_hold(call) for call in calls if is_held(call)]
    sessions += [client.follow_erasure(call) for call in calls if is_erased(call)]
    sessions += [client.follow_withheld(call) for call in calls if "rules" in plan.features]
    run_sessions(sessions, Clock(plan, directory, "client"), THREAD_COUNT)
