"""Runs Kamailio, rtpengine and SIPp under a live cluster, and compares each dump with tcpdump's frames."""

import contextlib
import json
import re
from collections import namedtuple

import pytest
from voice_stack.fabric import CALLER_ADDRESSES, Fabric, get_address
from voice_stack.labels import assert_dump_has_frames, label_frames
from voice_stack.sipp import start_callee, start_caller, wait_for_user_agents

pytestmark = pytest.mark.live

PROXY1 = "198.18.0.11:5060"
TLS_TRUNK_TO_PROXY1, TLS_TRUNK_TO_PROXY2 = "198.18.0.101:5060", "198.18.0.101:5062"
RTP_FRAME_SIZE = 214

Call = namedtuple("Call", "name caller server transport has_failover relay media_after_bye_ms",
                  defaults=("customer", PROXY1, "udp", False, 1, 0))
Result = namedtuple("Result", "manifest dump_file expected_frames")

CONCURRENT_CALLS = [
    Call("udp"),
    Call("failover", has_failover=True),
    Call("nat", caller="private"),
    Call("nat-failover", caller="private", has_failover=True),
    Call("tcp", transport="tcp"),
    Call("tcp-nat", caller="private", transport="tcp"),
    Call("tls-sniffed", server=TLS_TRUNK_TO_PROXY1),
    Call("tls-sniffed-failover", server=TLS_TRUNK_TO_PROXY1, has_failover=True),
    Call("tls-received", server=TLS_TRUNK_TO_PROXY2),
    Call("tls-received-failover", server=TLS_TRUNK_TO_PROXY2, has_failover=True),
]
# The first callers still send when later calls get their relay ports.
SEQUENTIAL_CALLS = [
    Call("reuse1", relay=2, media_after_bye_ms=4500),
    Call("reuse2", relay=2, media_after_bye_ms=4500, caller="private"),
    Call("reuse3", relay=2),
    Call("reuse4", relay=2, caller="private"),
]
CALLS = CONCURRENT_CALLS + SEQUENTIAL_CALLS


def get_call_id(call):
    return f"call.{call.name}@callcap.test"


def start_call(fabric, call):
    """Returns the processes of the callees and of the caller."""
    index, call_id = CALLS.index(call), get_call_id(call)
    sip_port, media_port = 5100 + index, 16000 + 10 * index
    scenarios = {"gw2": "answer", "gw1": "reject"} if call.has_failover else {"gw2": "answer"}
    callees = [start_callee(fabric.hosts[name], scenario, call_id, get_address(name, "core"), sip_port,
                            media_port, call.transport) for name, scenario in scenarios.items()]
    route = 2 if call.has_failover else int(call.transport == "tcp")
    caller = start_caller(fabric.hosts[call.caller], call_id, CALLER_ADDRESSES[call.caller], sip_port,
                          media_port, f"1{route}{call.relay}{sip_port}", call.server, call.transport,
                          media_after_bye_ms=call.media_after_bye_ms)
    return callees, caller


def run_calls(fabric):
    processes = []
    for call in CALLS:
        callees, caller = start_call(fabric, call)
        processes += [*callees, caller]
        if call in SEQUENTIAL_CALLS:
            wait_for_user_agents(callees)
    wait_for_user_agents(processes)


@pytest.fixture(scope="module")
def results(tmp_path_factory):
    directory = tmp_path_factory.mktemp("real-stack")
    manifests = {}
    with contextlib.ExitStack() as stack:
        fabric = Fabric(stack, directory)
        run_calls(fabric)
        for call in CALLS:
            call_id = get_call_id(call)
            fabric.cluster.run_client("fetch", call_id, "--wait", "-o", directory / f"{call.name}.pcapng")
            manifests[call] = json.loads(fabric.cluster.run_client("show", call_id, "--json").stdout)
    frames = label_frames(directory, [get_call_id(call) for call in CALLS])
    assert not [key for key in frames[None] if len(key[1]) == RTP_FRAME_SIZE and key[0].startswith("relay")]
    return {call.name: Result(manifest, directory / f"{call.name}.pcapng", frames[get_call_id(call)])
            for call, manifest in manifests.items()}


@pytest.mark.parametrize("call", CALLS, ids=lambda call: call.name)
def test_dump_matches_tcpdump(results, call):
    manifest, dump_file, expected_frames = results[call.name]
    assert (manifest["call_ids"], manifest["gaps"]) == ([get_call_id(call)], [])
    assert_dump_has_frames(dump_file, expected_frames)

    media_interfaces = {interface for interface, frame in expected_frames if len(frame) == RTP_FRAME_SIZE}
    assert media_interfaces >= {f"relay{call.relay}/access", f"relay{call.relay}/core", "gw2/core"}
    assert ("gw1/core" in media_interfaces) == call.has_failover


@pytest.mark.parametrize("call", CONCURRENT_CALLS, ids=lambda call: call.name)
def test_healthy_call_has_no_finding(results, call):
    assert results[call.name].manifest["findings"] == []


@pytest.mark.parametrize("name, interface",
                         [("tls-sniffed", "proxy1/lo"), ("tls-received", "collector/core")])
def test_tls_hop_is_captured_as_hep(results, name, interface):
    first_via = re.compile(rb"HEP3.*INVITE sip:(?:(?!Via:).)*Via: SIP/2.0/TLS", re.DOTALL)
    assert {key[0] for key in results[name].expected_frames if first_via.search(key[1])} == {interface}


def test_relay_port_is_reused_while_previous_caller_sends(results):
    findings = [finding for call in SEQUENTIAL_CALLS for finding in results[call.name].manifest["findings"]]
    assert "foreign_stream" in [finding["kind"] for finding in findings]
