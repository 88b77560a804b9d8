"""Replays a recording into a live cluster, and examines it with the client commands and the web page."""

import json
import select
import socket
import struct
import tarfile
import time
import wave
from urllib.parse import quote

import pytest
from selenium.webdriver.support.wait import WebDriverWait
from test_real_stack import DATA_DIRECTORY, read_pcap, read_pcapng

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.namespaces import enter_namespace
from tools.harness.processes import CALLCAP, run_command, wait_until

RECORDING = DATA_DIRECTORY / "a-serial-failover"
ONE_WAY_CALL_ID = "16ef51621cc6b38e"
LAST_CALL_ID = "d0750352f8e540be"
MARKUP = "<img/src=x/onerror=alert(1)>"
HOSTILE_CALL_ID = f"../../{MARKUP}+%2F?#"
HOSTILE_REASON = f"{MARKUP}\x1b[2J"

pytestmark = pytest.mark.live


def open_packet_socket(namespace, interface):
    with enter_namespace(namespace):
        packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        packet_socket.bind((interface, 0))
        return packet_socket


def make_hostile_frame(start_line, source_host, destination_host):
    payload = (
        f"{start_line}\r\nVia: SIP/2.0/UDP 198.18.0.99;branch=z9hG4bK1\r\nCall-ID: {HOSTILE_CALL_ID}\r\n"
        f"From: <sip:{quote(MARKUP)}\x1b@example.com>;tag=1\r\nTo: <sip:7@example.com>\r\n"
        f"CSeq: 1 INVITE\r\nSubject: {HOSTILE_REASON}\r\n\r\n"
    ).encode()
    ip_header = struct.pack(
        "!BxH4xBB2x8B", 0x45, 28 + len(payload), 64, 17, 198, 18, 0, source_host, 198, 18, 0, destination_host
    )
    return b"\2" * 12 + b"\x08\0" + ip_header + struct.pack("!3H2x", 5060, 5060, 8 + len(payload)) + payload


def replay_recording(description):
    topology = json.loads((RECORDING / "topology.json").read_text())
    mac_addresses = {
        f"{node['name']}/{interface['name']}": bytes.fromhex(interface["mac"].replace(":", ""))
        for node in topology["nodes"]
        for interface in node["interfaces"]
    }
    egress, ingress = {}, {}
    for node in description["nodes"]:
        for interface in node["interfaces"]:
            name = f"{node['name']}/{interface['name']}"
            egress[name] = open_packet_socket(node["namespace"], interface["name"])
            ingress[name] = open_packet_socket(description["hub_namespace"], interface["peer"])
    ingress["proxy1/access"].send(make_hostile_frame("INVITE sip:7@example.com SIP/2.0", 99, 10))
    egress["proxy1/access"].send(make_hostile_frame(f"SIP/2.0 486 {HOSTILE_REASON}", 10, 99))
    packets = [packet for path in RECORDING.glob("*/*.pcap") for packet in read_pcap(path)]
    packets.sort(key=lambda packet: packet.time)
    time_shift = time.monotonic() - packets[0].time / 1e6
    for interface, microseconds, frame in packets:
        time.sleep(max(0, microseconds / 1e6 + time_shift - time.monotonic()))
        (egress if frame[6:12] == mac_addresses[interface] else ingress)[interface].send(frame)
    for packet_socket in [*egress.values(), *ingress.values()]:
        packet_socket.close()


class Client:
    def __init__(self, cluster):
        self.cluster = cluster
        self.url = cluster.description["urls"][0]
        self.token = cluster.token

    def run_command(self, *arguments, exit_code=0):
        result = self.cluster.run_client(*arguments, exit_codes=[exit_code])
        return result.stdout if exit_code == 0 else result.stderr


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(add_service_nodes(json.loads((RECORDING / "topology.json").read_text()))) as cluster:
        replay_recording(cluster.description)
        for call_id in (HOSTILE_CALL_ID, ONE_WAY_CALL_ID, LAST_CALL_ID):
            cluster.run_client("fetch", call_id, "--wait", "-o", "/dev/null")
        yield cluster


@pytest.fixture
def client(cluster):
    return Client(cluster)


def test_commands_lead_from_a_search_to_the_cause(client, tmp_path):
    [call] = json.loads(
        client.run_command("search", "--finding", "one_way_audio", "--since", "1h", "--json")
    )["calls"]
    assert call["id"] in client.run_command("search", "--from", f" ({call['from'][:4]}) {call['from'][4:]} ")
    assert client.run_command("search", "--on", "last tuesday", "--to", "000*") == ""
    report = client.run_command("show", call["id"])
    assert "one_way_audio at relay1" in report and "offer (asymmetric)" in report
    client.run_command("fetch", f" {ONE_WAY_CALL_ID} ", "-o", tmp_path)
    assert f"{len(list(read_pcapng(tmp_path / (call['id'] + '.pcapng'))))} packets" in report


def test_search_pages_through_all_calls(client):
    first_page = json.loads(client.run_command("search", "--limit", "3", "--json"))
    second_page = json.loads(
        client.run_command("search", "--page-token", first_page["next_page_token"], "--json")
    )
    assert len(first_page["calls"]) == 3
    assert len({call["id"] for call in first_page["calls"] + second_page["calls"]}) == 4


def test_worst_calls_of_a_peer_become_files_for_its_ticket(client, browser, tmp_path):
    [call] = json.loads(
        client.run_command("search", "--worst", "--status", "5xx", "--max-mos", "1", "--json")
    )["calls"]
    peer = call["peers"][0]
    client.run_command(
        "search",
        "--worst",
        "--peer",
        peer,
        "--max-mos",
        "1",
        "--peer-only",
        "--no-payload",
        "--output-directory",
        tmp_path / "ticket",
    )
    path = tmp_path / "ticket" / f"{call['id']}.partial.pcapng"
    frames = [packet.frame for packet in read_pcapng(path)]
    assert all(socket.inet_aton(peer) in frame[26:34] for frame in frames)
    assert {len(frame) for frame in frames if frame[42:44] in (b"\x80\0", b"\x80\x08")} == {54}
    assert b"relay1" not in path.read_bytes()

    browser.sign_in(f"{client.url}/#/search?worst=true&peer={peer}/32", client.token)
    for name in "peer_only", "no_payload":
        browser.wait_for_element(f"[name={name}]").click()
    browser.wait_for_element("button", "Download as one archive").click()
    WebDriverWait(browser, 30).until(lambda _: (tmp_path / "calls.tar").exists())
    with tarfile.open(tmp_path / "calls.tar") as archive:
        assert len(archive.getnames()) == len(browser.select_elements(".calls tbody tr"))
        assert archive.extractfile(path.name).read() == path.read_bytes()
    browser.wait_for_element(".calls tbody tr", peer).click()
    browser.wait_for_element(".export-form [name=peer]").send_keys(peer)
    browser.wait_for_element("button", "Download partial file").click()
    download = tmp_path / path.name
    WebDriverWait(browser, 30).until(
        lambda _: download.exists() and download.read_bytes() == path.read_bytes()
    )


def test_audio_has_speech_on_both_channels(client, tmp_path):
    client.run_command("audio", ONE_WAY_CALL_ID, "-o", tmp_path / "call.wav")
    with wave.open(str(tmp_path / "call.wav")) as audio:
        assert (audio.getnchannels(), audio.getframerate()) == (2, 8000)
        samples = memoryview(audio.readframes(audio.getnframes())).cast("h")
    assert max(samples[0::2]) > 2000 and max(samples[1::2]) > 2000


def test_failed_fetch_leaves_no_file(client, tmp_path):
    assert "retained since" in client.run_command("fetch", "unknown", "-o", tmp_path, exit_code=4)
    assert list(tmp_path.iterdir()) == []


def run_shell(cluster, script, exit_code=0):
    """Runs `script` with the program in $0."""
    environment = cluster.client_environment
    return run_command("sh", "-c", script, CALLCAP, exit_codes=[exit_code], environment=environment)


@pytest.mark.parametrize("command", ["status", "status --json", "search", f"show {ONE_WAY_CALL_ID} --json"])
def test_failed_write_to_standard_output_is_an_error(cluster, command):
    assert "cannot write" in run_shell(cluster, f'"$0" {command} > /dev/full', 1).stderr


def test_closed_standard_error_does_not_affect_the_file(cluster, tmp_path):
    run_shell(cluster, f'"$0" fetch {ONE_WAY_CALL_ID} -o {tmp_path}/dump 2>&-')
    expected = cluster.get_resource("index1", f"/v1/calls/{ONE_WAY_CALL_ID}/pcapng").body
    assert (tmp_path / "dump").read_bytes() == expected


@pytest.mark.parametrize("arguments", [
    "search --since soon", "search --time-zone Mars/Olympus", "search --status 99", "search --from *1",
    "search --page-token x", "search --url http://x", "show a --url http://x", "fetch a --peer x",
    "fetch a --withheld --format pcap", "audio a --hop x", "fetch -h1@example.com",
    "token create a/b --scope media",
])
def test_invalid_argument_gives_exit_code_2(client, arguments):
    assert client.run_command(*arguments.split(), exit_code=2)


@pytest.mark.parametrize("posix_zone, zone_name", [
    ("JST-9", "Asia/Tokyo"), ("AEST-10AEDT,M10.1.0,M4.1.0/3", "Australia/Sydney"),
])
def test_posix_time_zone_equals_the_named_zone(cluster, posix_zone, zone_name):
    script = f'export TZ={posix_zone}; "$0" search --until "$(date -d 1minute +"%F %T")" --since 1h'
    listing = run_shell(cluster, script).stdout
    assert listing and listing == cluster.run_client("search", "--time-zone", zone_name).stdout
    assert run_shell(cluster, script.replace("1minute", "-30minutes")).stdout == ""


def test_fetch_does_not_wait_for_an_unanswered_dns_lookup(cluster, tmp_path):
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
    (tmp_path / "nsswitch.conf").write_text("hosts: dns\n")
    script = "".join(f"mount --bind {path} /etc/{path.name} && " for path in tmp_path.iterdir())
    script += f'timeout 20 "$0" fetch {ONE_WAY_CALL_ID} -o /dev/null'
    urls = f"https://node.example:7443,{cluster.description['urls'][0]}"
    environment = {**cluster.client_environment, "CALLCAP_URL": urls}
    with (
        enter_namespace(cluster.description["hub_namespace"]),
        socket.socket(type=socket.SOCK_DGRAM) as name_server,
    ):
        run_command("ip", "link", "set", "lo", "up")
        name_server.bind(("127.0.0.1", 53))
        # The order of the URLs is random.
        for _ in range(40):
            run_command("unshare", "--mount", "sh", "-c", script, CALLCAP, environment=environment)
        assert select.select([name_server], [], [], 0)[0]


def test_hostile_text_stays_text_in_the_terminal_and_file_names(client, tmp_path):
    report = client.run_command("show", HOSTILE_CALL_ID, "--messages")
    assert f"{MARKUP}\\x1b[2J" in report
    assert "\x1b" not in report + client.run_command("search") + client.run_command(
        "show", HOSTILE_CALL_ID, "--json"
    )
    client.run_command("fetch", HOSTILE_CALL_ID, "-o", tmp_path)
    [path] = tmp_path.iterdir()
    assert path.stem.replace("-", "").isalnum()


def test_kept_call_has_the_same_dump(client):
    path = f"/v1/calls/{LAST_CALL_ID}/pcapng"
    response = client.cluster.get_resource("index1", path)
    client.run_command("keep", LAST_CALL_ID)
    assert response.status == 200 and client.cluster.get_resource("index2", path).body == response.body


def test_page_leads_from_a_search_to_the_cause_and_the_file(client, browser, tmp_path):
    browser.sign_in(client.url, client.token)
    browser.wait_for_element("option", "One-way audio").click()
    browser.wait_for_element("[name=since]").send_keys("last tuesday\n")
    browser.wait_for_element(".calls tbody tr:only-child").click()
    assert "the caller does not hear the callee" in browser.wait_for_element(".finding.bad").text
    assert "198.19.0.10" in browser.wait_for_element("tr", "broken").text
    assert len(browser.select_elements(".edge.broken")) == 1
    browser.wait_for_element(".ladder-row", "503").click()
    browser.wait_for_element(".message pre", "SIP/2.0 503")

    browser.wait_for_element("button", "Play audio").click()
    audio = browser.wait_for_element("audio")
    WebDriverWait(browser, 30).until(lambda _: (audio.get_property("duration") or 0) > 5)
    browser.wait_for_element("button", "Download pcapng").click()
    [download] = WebDriverWait(browser, 30).until(
        lambda _: [path for path in tmp_path.glob("*.pcapng") if path.stat().st_size]
    )
    client.run_command("fetch", ONE_WAY_CALL_ID, "-o", tmp_path / "expected")
    assert download.read_bytes() == (tmp_path / "expected").read_bytes()
    resources = browser.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.name)"
    )
    assert resources and all(resource.startswith(client.url) for resource in resources)


def test_hostile_text_stays_text_in_the_page(client, browser):
    browser.sign_in(f"{client.url}/#/calls/{quote(HOSTILE_CALL_ID, safe='')}", client.token)
    browser.wait_for_element(".facts code", HOSTILE_CALL_ID)
    browser.wait_for_element(".message pre", MARKUP)
    assert browser.select_elements("main img") == []


def test_page_explains_errors_and_shows_cluster_health(client, browser):
    browser.sign_in(client.url, "wrong")
    browser.wait_for_element("[role=alert]", "unknown or revoked")
    browser.sign_in(client.url, client.token)
    browser.wait_for_element("[name=on]").send_keys("someday\n")
    browser.wait_for_element("[role=alert]", '"someday" is not a time')
    browser.wait_for_element("[name=call_id]").send_keys("unknown\n")
    browser.wait_for_element("h1", "Call not found")
    browser.wait_for_element("nav a", "Cluster health").click()
    browser.wait_for_element(".tiles", "7 of 7")


def test_signaling_token_gets_no_media_and_can_be_revoked(client, browser):
    token = client.run_command("token", "create", "ana", "--scope", "signaling").strip()
    assert "needs scope media" in client.run_command("audio", ONE_WAY_CALL_ID, "--token", token, exit_code=1)
    browser.sign_in(f"{client.url}/#/calls/{ONE_WAY_CALL_ID}", token)
    browser.wait_for_element(".ladder-row", "INVITE")
    assert "Play" not in browser.wait_for_element("main").text
    entries = json.loads(client.run_command("audit", "--json"))["entries"]
    assert {entry["action"] for entry in entries if entry["user"] == "ana"} == {"show", "show_messages"}
    client.run_command("token", "revoke", "ana")
    browser.refresh()
    browser.wait_for_element("h1", "Sign in")


def test_header_marks_a_masked_dump(cluster, client):
    token = client.run_command("token", "create", "masked", "--scope", "signaling").strip()
    node_name = next(name for name, node in cluster.nodes.items() if node.url == client.url)
    path = f"/v1/calls/{ONE_WAY_CALL_ID}/pcapng?signaling_only=true"
    responses = [cluster.get_resource(node_name, path, value) for value in (token, cluster.token)]
    assert [(item.status, item.headers["Callcap-Masked"]) for item in responses] == [
        (200, "true"),
        (200, None),
    ]


# The remaining tests modify the cluster, so they come last.
def test_kept_call_is_deleted_only_with_include_kept(client):
    call = json.loads(client.run_command("show", LAST_CALL_ID, "--json"))
    client.run_command("keep", call["id"])
    assert "--include-kept" in client.run_command("delete", call["id"], exit_code=1)
    assert json.loads(client.run_command("show", call["id"], "--json"))["is_kept"]
    assert "Kept until" in client.run_command("show", call["id"])
    kept_lines = [line for line in client.run_command("search").splitlines() if line.endswith(" kept")]
    assert len(kept_lines) == 1 and call["id"] in kept_lines[0]
    client.run_command("delete", call["id"], "--include-kept")
    client.run_command("show", LAST_CALL_ID, exit_code=4)
    assert call["id"] not in client.run_command("search")


def test_node_that_does_not_answer_is_in_the_metrics_and_fails_the_check(cluster):
    def is_up():
        return cluster.get_metrics("index1")['cluster_node_up{node="relay1"}'] == 1

    wait_until(lambda: cluster.run_client("status", "--check", exit_codes=[0, 1]).returncode == 0,
               "the cluster is healthy")
    wait_until(is_up, "relay1 is up")
    with cluster.pause_node("relay1"):
        wait_until(lambda: not is_up(), "relay1 is down")
        assert "[node_down]" in cluster.run_client("status", "--check", exit_codes=[1]).stdout
        cluster.run_client("status")
    wait_until(is_up, "relay1 is up again")


def test_decommissioned_node_is_marked_in_the_status(client):
    assert "gw9" in client.run_command("decommission", "gw9", exit_code=1)
    assert "still answers" in client.run_command("decommission", "gw1", "--disk-lost", exit_code=1)
    client.run_command("decommission", "gw1")
    wait_until(lambda: "decommissioned" in client.run_command("status"), "gw1 is decommissioned")
