"""Runs calls with TLS on both sides and SRTP through Kamailio, and checks the dumps against the phones.

proxy1 runs a sniffer. That of proxy2 is on a mirror port, which loses segments in the last quarter.
Both sniffers are killed and restarted. CALLCAP_TLS_CALL_COUNT sets the number of calls of each proxy.
"""

import asyncio
import contextlib
import json
import os
import resource
from collections import Counter, namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from capture_files import read_all_pcapng_packets
from tls_capture import count_decoded_packets, create_certificate, decode_derived_packet, is_in_gap
from voice_stack.fabric import start_kamailio
from voice_stack.hosts import Host, create_host
from voice_stack.tls_phones import CALLEE_ADDRESS, CALLER_ADDRESS, Phones

from tools.harness.cluster import add_dedicated_nodes, get_call_path, start_cluster
from tools.harness.namespaces import enter_namespace
from tools.harness.processes import BUILD_DIRECTORY, CALLCAP, run_command, wait_until

pytestmark = pytest.mark.live

CALL_COUNT = int(os.environ.get("CALLCAP_TLS_CALL_COUNT", 40))
INTERVAL_SECONDS = max(0.02, 6 / CALL_COUNT)
PACKET_COUNT = 25
ADDRESSES = {"proxy1": "198.18.0.11", "proxy2-machine": "198.18.0.12", "relay1": "198.18.0.21"}
KEY_SERVER_ADDRESS = "198.18.9.1"
PROXIES_BY_CALL_ID = {f"{name[:6]}.{index}@callcap.test": ADDRESSES[name]
                      for index in range(CALL_COUNT) for name in ("proxy1", "proxy2-machine")}
ETHERNET_HEADER_SIZE = 14

Call = namedtuple("Call", "manifest path messages packets")
Run = namedtuple("Run", "cluster directory calls")


def make_topology(directory):
    nodes = {name: {"name": name, "interfaces": [{"name": "core", "addresses": [address]}]}
             for name, address in ADDRESSES.items()}
    nodes["proxy1"]["options"] = [f"--tls-key-log={directory}/proxy1.keys{suffix}" for suffix in ("", ".1")]
    nodes["proxy2-machine"]["autostart"] = False
    nodes["proxy2"] = {"name": "proxy2", "autostart": False, "options": [
        "--interface=core", f"--mirrored-address={ADDRESSES['proxy2-machine']}",
        f"--tls-key-server=keys={KEY_SERVER_ADDRESS}:7108"]}
    return add_dedicated_nodes({"nodes": list(nodes.values())})


class Network:
    def __init__(self, stack, directory):
        self.directory = directory
        for name in "proxy1.keys", "proxy1.keys.1", "proxy2-machine.keys":
            (directory / name).touch()
        self.cluster = stack.enter_context(
            start_cluster(make_topology(directory), ["--media-ring-size=16MiB"], log_directory=directory))
        self.hub = Host(stack, self.cluster.description["hub_namespace"], directory / "hub")
        self.hosts = {name: Host(stack, self.cluster.nodes[name].namespace, directory / name)
                      for name in (*ADDRESSES, "proxy2")}
        self.links = {node["name"]: node["interfaces"][0]["peer"]
                      for node in self.cluster.description["nodes"] if node["name"] in ADDRESSES}
        self.hub.run_ip_commands("link add core up type bridge",
                                 *(f"link set {link} master core" for link in self.links.values()))
        for name in ADDRESSES:
            self.hosts[name].run_ip_commands("link set core arp on", "route add 198.18.0.0/24 dev core")
        self.phones = create_host(stack, directory / "phones")
        self.phones.join_bridge(self.hub, "core", CALLER_ADDRESS)
        self.phones.run_ip_commands(f"address add {CALLEE_ADDRESS}/24 dev core")
        self.start_mirror_port()
        self.start_servers()

    def add_mirror_filters(self, rule):
        link = self.links["proxy2-machine"]
        for direction in "ingress", "egress":
            self.hub.run_command("tc", "filter", "add", "dev", link, direction, *rule.split())

    def start_mirror_port(self):
        host = self.hosts["proxy2"]
        self.hub.run_ip_commands(f"link add span up type veth peer name core netns {host.namespace}")
        host.run_ip_commands("link set dev core up", f"address add {KEY_SERVER_ADDRESS} dev lo")
        self.hub.run_command("tc", "qdisc", "add", "dev", self.links["proxy2-machine"], "clsact")
        self.add_mirror_filters("prio 2 protocol ip u32 match u32 0 0 action mirred egress mirror dev span")
        credentials = host.directory / "credentials"
        authority = Path(self.cluster.description["ca_file"]).parent
        run_command(CALLCAP, "issue-certificate", "--credentials", authority, "--name=keys",
                    f"--address={KEY_SERVER_ADDRESS}", "--output-directory", credentials)
        host.start_command("keys", CALLCAP, "serve-tls-keys", "--credentials", credentials,
                           "--sniffer=proxy2", f"--listen={KEY_SERVER_ADDRESS}:7108",
                           f"--tls-key-log={self.directory}/proxy2-machine.keys")
        host.wait_for_port(7108)
        self.cluster.start_node("proxy2")

    def start_servers(self):
        relay = ADDRESSES["relay1"]
        self.hosts["relay1"].start_command(
            "rtpengine", "rtpengine", "--config-file=none", "--table=-1", "--foreground", "--log-stderr",
            "--log-level=3", "--num-threads=2", "--delete-delay=2", f"--listen-ng={relay}:2223",
            f"--interface={relay}")
        self.hosts["relay1"].wait_for_port(2223)
        for name in "proxy1", "proxy2-machine":
            environment = [f"LD_PRELOAD={BUILD_DIRECTORY}/libcallcap-keylog.so",
                           f"CALLCAP_TLS_KEY_LOG={self.directory}/{name}.keys"]
            start_kamailio(self.hosts[name], "tls_proxy.cfg", environment, ADDRESS=ADDRESSES[name],
                           RELAY_URI=f'"udp:{relay}:2223"')

    def run_calls(self):
        phones = Phones(create_certificate(self.directory), PACKET_COUNT)

        def run_phones():
            with enter_namespace(self.phones.namespace):
                asyncio.run(phones.run_calls(PROXIES_BY_CALL_ID, INTERVAL_SECONDS))

        def wait_for_share(share):
            wait_until(lambda: future.done() or phones.started_call_count >= share * len(PROXIES_BY_CALL_ID),
                       f"{share:.0%} of the calls have started", 600)

        with ThreadPoolExecutor() as executor:
            future = executor.submit(run_phones)
            wait_for_share(0.1)
            (self.directory / "proxy1.keys").rename(self.directory / "proxy1.keys.1")
            (self.directory / "proxy1.keys").touch()
            wait_for_share(0.25)
            for name in "proxy1", "proxy2":
                self.cluster.kill_node(name)
                self.cluster.start_process(name)
            wait_for_share(0.75)
            # One TCP segment in 16, by its IP identification, does not reach the filter that mirrors it.
            self.add_mirror_filters(
                "prio 1 protocol ip u32 match ip protocol 6 0xff match u16 5 0xf at 4 classid 1:1")
            future.result()
        return phones

    def fetch_call(self, phones, call_id):
        path = self.directory / f"{call_id}.pcapng"
        self.cluster.run_client("fetch", call_id, "--wait", "-o", path)
        manifest = json.loads(self.cluster.get_resource("index1", get_call_path(call_id)).body)
        return Call(manifest, path, phones.messages[call_id], phones.packets[call_id])


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        network = Network(stack, tmp_path_factory.mktemp("tls"))
        phones = network.run_calls()
        calls = {call_id: network.fetch_call(phones, call_id) for call_id in PROXIES_BY_CALL_ID}
        yield Run(network.cluster, network.directory, calls)


def list_calls(run, proxy):
    return [call for call_id, call in run.calls.items() if call_id.startswith(proxy)]


def count_records(records):
    return Counter(record[1:] for record in records)


def read_dump(path):
    """Returns the decrypted messages, and the packets that the relay exchanged with the phones."""
    messages, packets = Counter(), Counter()
    for interface, _, frame in read_all_pcapng_packets(path):
        if interface.endswith("/derived-tls"):
            messages[decode_derived_packet(frame)] += 1
            continue
        source, destination, payload = decode_derived_packet(frame[ETHERNET_HEADER_SIZE:])
        if {source[0], destination[0]} - set(ADDRESSES.values()):
            packets[source, destination, payload] += 1
    return messages, packets


def test_dumps_are_exact_across_a_restart_and_a_rotation(run):
    for call in list_calls(run, "proxy1"):
        assert call.manifest["gaps"] == [], call.path
        assert read_dump(call.path) == (count_records(call.messages), count_records(call.packets)), call.path
        assert len(call.messages) >= 11 and len(call.packets) >= 2 * PACKET_COUNT


def test_every_message_that_the_mirror_port_lost_is_in_a_gap(run):
    missing_counts = []
    for call in list_calls(run, "proxy2"):
        dumped_messages, dumped_packets = read_dump(call.path)
        assert dumped_messages <= count_records(call.messages), call.path
        assert dumped_packets <= count_records(call.packets), call.path
        missing = [record for record in call.messages + call.packets
                   if record[1:] not in dumped_messages and record[1:] not in dumped_packets]
        assert [record for record in missing if not is_in_gap(call.manifest, record.time_us)] == [], call.path
        missing_counts.append(len(missing))
    assert not any(missing_counts[:CALL_COUNT // 4]) and any(missing_counts)
    status = run.cluster.run_client("status", exit_codes=(0, 1)).stdout
    assert "lost_segment: the capture lacks a segment" in status


def test_tshark_decodes_sip_and_srtp(run):
    calls = list_calls(run, "proxy1")
    # Dumps of one connection have equal sequence numbers, so each needs a process of its own.
    for call in calls[::CALL_COUNT // 4]:
        assert count_decoded_packets(call.path, "sip") == len(call.messages)
        assert count_decoded_packets(call.path, "rtp") == len(call.packets)


def test_peer_file_has_its_sip_without_media_keys(run, tmp_path):
    call = list_calls(run, "proxy1")[0]
    run.cluster.run_client("fetch", call.manifest["id"], "--peer", CALLER_ADDRESS, "--no-payload",
                           "-o", tmp_path / "peer")
    expected = [record for record in call.messages
                if CALLER_ADDRESS in (record.source[0], record.destination[0])]
    assert count_decoded_packets(tmp_path / "peer", "sip") == len(expected)
    offer_key = expected[0].payload.rpartition(b"inline:")[2].strip()
    assert offer_key in call.path.read_bytes() and offer_key not in (tmp_path / "peer").read_bytes()


def test_no_file_of_the_cluster_has_a_key(run, tmp_path):
    secrets = [line.split()[2] for path in run.directory.glob("*.keys*")
               for line in path.read_text().splitlines() if line][:100]
    needles = [needle for secret in secrets for needle in (secret[:32].encode(), bytes.fromhex(secret[:32]))]
    paths = [run.cluster.nodes[name].log_file for name in ("proxy1", "proxy2")] + [
        path for name in ("proxy1", "proxy2") for path in run.cluster.nodes[name].data_directory.rglob("*")]
    assert secrets and any(path.name.startswith("tls-connections") for path in paths)
    for path in paths + [call.path for call in list_calls(run, "proxy1")[:CALL_COUNT // 4]]:
        with contextlib.suppress(IsADirectoryError, FileNotFoundError):
            content = path.read_bytes()
            assert not any(needle in content for needle in needles), path
