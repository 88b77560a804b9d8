"""The fault schedules of the blast radius benchmark."""

import math
import random
import signal
import time
from dataclasses import dataclass

from tools.harness.faults.machine import remove_rings, replace_machine
from tools.harness.faults.network import get_node_description, set_link_state
from tools.harness.processes import run_command
from tools.harness.traffic import Playback

IDLE_GATEWAY = "idlegw"
START_SECONDS = 20
OUTAGE_SECONDS = 30
NAME_PREFIXES = {"idle-gateway": IDLE_GATEWAY, "relay": "relay", "proxy": "proxy"}
FAULTS = {
    "sequence": "an idle gateway, a relay and a proxy lose power for 30 s each, one after another",
    "none": "no fault",
    "idle-gateway": "a gateway without calls loses power and stays down",
    "relay": "a relay loses power and stays down",
    "proxy": "a proxy loses power and stays down",
    "slow-link": "the management link of an idle gateway carries only 256 kbit/s",
    "rolling-restart": "every node's process is restarted, one at a time",
    "rotation": "one sniffer after another is without power for 30 s",
}


@dataclass
class Outage:
    node: str
    start: float
    end: float = math.inf


class FaultSchedule:
    def __init__(self, playback: Playback, seed: int) -> None:
        self.outages: list[Outage] = []
        self._playback = playback
        self._cluster = playback.cluster
        names = list(self._cluster.nodes)
        self._names: list[str] = random.Random(seed).sample(names, len(names))

    def is_down(self, name: str) -> bool:
        return any(outage.node == name and outage.end > time.time() for outage in self.outages)

    def run_fault(self, fault: str, end_seconds: float) -> None:
        """Injects `fault`, a key of FAULTS. A rotation continues until `end_seconds` of the scenario."""
        self._playback.sleep_until(START_SECONDS)
        if fault in NAME_PREFIXES:
            self._stop_node(self._find_node(fault))
        elif fault == "slow-link":
            self._limit_link(IDLE_GATEWAY)
        elif fault == "sequence":
            for index, role in enumerate(NAME_PREFIXES):
                self._playback.sleep_until(START_SECONDS + (OUTAGE_SECONDS + 10) * index)
                self._reboot_node(self._find_node(role))
        elif fault == "rolling-restart":
            interval = (self._playback.scenario["duration_seconds"] - START_SECONDS) / len(self._names)
            for index, name in enumerate(self._names):
                self._playback.sleep_until(START_SECONDS + index * interval)
                self._start_node(self._stop_node(name, loses_power=False))
        elif fault == "rotation":
            for name in self._names:
                is_sniffer = "sniffer" in self._cluster.nodes[name].roles
                if is_sniffer and self._playback.get_elapsed_seconds() < end_seconds:
                    self._reboot_node(name)

    def _find_node(self, role: str) -> str:
        return next(name for name in self._names if name.startswith(NAME_PREFIXES[role]))

    def _add_outage(self, name: str) -> Outage:
        self.outages.append(Outage(name, time.time()))
        return self.outages[-1]

    def _stop_node(self, name: str, loses_power: bool = True) -> Outage:
        outage = self._add_outage(name)
        set_link_state(self._cluster, name, is_up=not loses_power)
        self._cluster.kill_node(name, signal.SIGKILL if loses_power else signal.SIGTERM)
        if loses_power:
            remove_rings(self._cluster, name)
        return outage

    def _start_node(self, outage: Outage) -> None:
        replace_machine(self._cluster, outage.node)
        outage.end = time.time()

    def _reboot_node(self, name: str) -> None:
        outage = self._stop_node(name)
        time.sleep(OUTAGE_SECONDS)
        self._start_node(outage)

    def _limit_link(self, name: str) -> None:
        self._add_outage(name)
        device = get_node_description(self._cluster, name)["management_peer"]
        run_command("tc", "-netns", self._cluster.description["hub_namespace"], "qdisc", "add", "dev", device,
                    "root", "tbf", "rate", "256kbit", "burst", "72kb", "latency", "300ms")
