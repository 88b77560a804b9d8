"""Clients that also modify calls, and keep reading them until the run ends."""

import random
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote

from ..calls import Call, draw_calls
from ..client import NO_CALL, ApiAccess, Client, Session, run_sessions
from ..plan import Clock, Plan
from ..record import Record

PROCESS_COUNT = 3
THREAD_COUNT = 60
STATUS_INTERVAL_SECONDS = 2


def is_deleted_early(call: Call) -> bool:
    return call.index % 50 == 26


def get_call_path(call_id: str) -> str:
    return f"/v1/calls/{quote(call_id)}"


class PersistentClient(Client):
    def __init__(self, plan: Plan, access: ApiAccess, directory: Path, end_seconds: float) -> None:
        super().__init__(plan, access, Record(directory), Clock(plan, directory, "client"))
        self._end_seconds = end_seconds

    def _draw_read_times(self) -> Iterator[float]:
        while (time := self._clock.get_time() + random.uniform(5, 35)) < self._end_seconds:
            yield time

    def _delete_call(self, call: Call) -> None:
        for call_id in call.get_call_ids():
            self._delete_leg(call, call_id)

    def follow_to_end(self, call: Call) -> Session:
        call_id = call.get_call_ids()[0]
        path = get_call_path(call_id)
        if is_deleted_early(call):
            yield random.uniform(call.start + 2, call.end + 40)
            self._delete_call(call)
        else:
            yield from self.follow_call(call)
        token = ""
        if call.index % 10 == 5:
            self._send(call.index, "later_keep", f"POST {path}/keep")
        elif call.index % 20 == 7:
            self.fetch_all_legs(call)
            self._delete_call(call)
        elif call.index % 20 == 9:
            creation = self._send(call.index, "issue", f"POST /v1/tokens/u{call.key}?scope=signaling")
            token = self._record.read_json(creation)["token"] if creation.status == 200 else ""
        elif call.index % 10 and call.index % 50 != 2 and not is_deleted_early(call):
            return
        for read_index, time in enumerate(self._draw_read_times()):
            yield time
            self._fetch_leg(call, random.choice(call.get_call_ids()))
            self._search_call(call, "later_search")
            if call.index % 20 == 5 and read_index == 1:
                self._send(call.index, "delete_kept", f"DELETE {path}")
            if token:
                self._send(call.index, "use_token", "GET /v1/identity", token)
            if token and read_index == 0:
                self._send(call.index, "revoke", f"DELETE /v1/tokens/u{call.key}")

    def follow_provisional(self, call: Call) -> Session:
        path = get_call_path(call.get_call_ids()[0])
        for time in sorted(random.uniform(call.start, call.end + 40) for _ in range(2)):
            yield time
            if self._send(call.index, "provisional_manifest", f"GET {path}?provisional=true").status == 200:
                self._send(call.index, "provisional", f"GET {path}/pcapng?provisional=true")

    def follow_status(self) -> Session:
        while self._clock.get_time() < self._end_seconds:
            yield self._clock.get_time() + STATUS_INTERVAL_SECONDS
            self._send(NO_CALL, "status", "GET /v1/status?brief=true")


def follow_calls(plan: Plan, access: ApiAccess, directory: Path, end_seconds: float, share: int) -> None:
    """Follows every PROCESS_COUNT-th call, from the index `share` on."""
    client = PersistentClient(plan, access, directory, end_seconds)
    calls = draw_calls(plan)[share::PROCESS_COUNT]
    sessions = [client.follow_to_end(call) for call in calls] + [client.follow_status()]
    sessions += [client.follow_provisional(call) for call in calls if call.index % 4 == 0]
    run_sessions(sessions, Clock(plan, directory, "client"), THREAD_COUNT)
