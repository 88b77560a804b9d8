"""Clients that accept early seals."""

import random
from pathlib import Path

from ..calls import Call, draw_calls
from ..client import ApiAccess, Session, run_sessions
from ..plan import Clock, Plan
from .requests import THREAD_COUNT, PersistentClient, get_call_path

POLL_DELAYS_SECONDS = (-0.5, 1, 2, 3, 4, 6, 8, 10)
LATER_DELAYS_SECONDS = (13, 22, 33, 42, 50)


class EarlyClient(PersistentClient):
    def __init__(self, plan: Plan, access: ApiAccess, directory: Path, preference: str) -> None:
        super().__init__(plan, access, directory, 0)
        self._preference = preference

    def _fetch_early_revision(self, call: Call) -> bool:
        path = get_call_path(random.choice(call.get_call_ids()))
        is_sealed = self._send(call.index, "early_manifest", f"GET {path}").status == 200
        if is_sealed:
            self._send(call.index, "early_dump", f"GET {path}/pcapng")
        return is_sealed

    def follow_early_seal(self, call: Call) -> Session:
        for delay in POLL_DELAYS_SECONDS:
            yield call.end + delay
            if self._fetch_early_revision(call):
                break
        for delay in LATER_DELAYS_SECONDS:
            yield call.end + delay + random.random()
            self._fetch_early_revision(call)


def follow_early_seals(plan: Plan, access: ApiAccess, directory: Path) -> None:
    """A quarter of the calls have a waiting client, and another quarter a client without a preference."""
    clients = [EarlyClient(plan, access, directory, preference) for preference in ("early-seal", "")]
    sessions = [clients[call.index % 4].follow_early_seal(call) for call in draw_calls(plan)
                if call.index % 4 < len(clients)]
    run_sessions(sessions, Clock(plan, directory, "client"), THREAD_COUNT)
