"""Export, statistics, search and quality against the generator's packets, while nodes fail.

The tests share one cluster, and run in order.
"""

import collections
import csv
import datetime
import io
import ipaddress
import json
import re
import shutil
import statistics
import subprocess
import urllib.parse
import urllib.request

import pytest
from capture_files import read_pcap
from selenium.webdriver import ActionChains
from test_page import replace_fetch, wait_for_script
from test_page_workflows import wait_for_file

from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.namespaces import enter_namespace
from tools.harness.processes import CALLCAP, REPOSITORY_ROOT, start_command, wait_until
from tools.harness.traffic import get_topology, list_calls, play_traffic, run_traffic_command

pytestmark = pytest.mark.live

SCENARIO = {
    "seed": 41,
    "concurrent_calls": 60,
    "duration_seconds": 10,
    "mean_talk_seconds": 4,
    "max_talk_seconds": 8,
    "clock_spread_ms": 0,
    "mix": {"challenge_407": 0.3, "failover": 0.3, "rejected_503": 0.1, "parallel_fork": 0.1},
    "scripted_calls": [{"talk_seconds": 14, "features": ["b2bua_x_cid", "fault_packet_loss"]}],
}
PROMETHEUS_ADDRESS = "127.0.0.1:9090"
Attempt = collections.namedtuple("Attempt", "source destination status post_dial_delay duration")


def read_sip_messages(path):
    """Yields the time, addresses and text of each SIP message, which the scenario sends over UDP and IPv4."""
    for _, time, frame in read_pcap(path):
        if frame[12:14] == b"\x08\0" and re.match(rb"SIP/2.0 |\w+ \S+ SIP/2.0\r", frame[42:]):
            addresses = (str(ipaddress.ip_address(frame[offset:offset + 4])) for offset in (26, 30))
            yield time / 1e6, *addresses, frame[42:].decode(errors="replace")


def get_header(text, name):
    match = re.search(rf"(?mi)^{name}: *(.*?)\r", text)
    return match[1] if match else ""


def list_true_attempts(messages):
    transactions, bye_times, challenge_starts = {}, {}, {}
    for time, source, destination, text in messages:
        call_id, method = get_header(text, "Call-ID"), get_header(text, "CSeq").split()[1]
        branch = re.search(r"branch=([^;,\r]+)", text)[1]
        if text.startswith("INVITE") and "tag=" not in get_header(text, "To"):
            transactions.setdefault((call_id, source, destination, branch), {"INVITE": time})
        elif text.startswith("SIP/2.0") and method == "INVITE":
            transactions.get((call_id, destination, source, branch), {}).setdefault(text[8:11], time)
        elif text.startswith("BYE"):
            bye_times.setdefault((call_id, frozenset((source, destination))), time)
    for (call_id, source, destination, _), times in transactions.items():
        status = next((code for code in times if "200" <= code < "700"), "none")
        start = challenge_starts.pop((call_id, source, destination), times["INVITE"])
        if status in ("401", "407"):
            challenge_starts[call_id, source, destination] = start
            continue
        delay = next((time - start for code, time in times.items() if code[:2] in ("18", "20")), None)
        hop = call_id, frozenset((source, destination))
        duration = bye_times[hop] - times["200"] if status == "200" else None
        yield Attempt(source, destination, status, delay, duration)


@pytest.fixture(scope="module")
def messages(tmp_path_factory):
    path = tmp_path_factory.mktemp("truth") / "traffic.pcap"
    run_traffic_command("generate", SCENARIO, "--output-file", path)
    return list(read_sip_messages(path))


@pytest.fixture(scope="module")
def true_attempts(messages):
    """By dimension, name and direction."""
    nodes = {address: node["name"] for node in get_topology(SCENARIO)["nodes"]
             for interface in node["interfaces"] for address in interface["addresses"]}
    attempts = {"peer": collections.defaultdict(list), "node": collections.defaultdict(list)}
    for attempt in list_true_attempts(messages):
        for address, as_peer, as_node in [(attempt.source, "inbound", "outbound"),
                                          (attempt.destination, "outbound", "inbound")]:
            if address in nodes:
                attempts["node"][nodes[address], as_node].append(attempt)
            else:
                attempts["peer"][address, as_peer].append(attempt)
    return attempts


@pytest.fixture(scope="module")
def calls():
    return list_calls(SCENARIO)


@pytest.fixture(scope="module")
def followed_file(tmp_path_factory):
    return tmp_path_factory.mktemp("follow") / "calls.ndjson"


@pytest.fixture(scope="module")
def playback(calls, followed_file):
    with (
        start_cluster(add_dedicated_nodes(get_topology(SCENARIO)), ["--indexed-header", "X-CID"]) as cluster,
        followed_file.open("w") as output,
        subprocess.Popen([CALLCAP, "export", "--follow"], stdout=output,
                         env=cluster.client_environment) as follower,
    ):
        try:
            with play_traffic(cluster, SCENARIO) as playback:
                playback.wait_for_end()
            # The node fails after it has sealed the first calls, and before the last.
            wait_until(lambda: followed_file.stat().st_size > 0, "the first call is exported")
            cluster.kill_node("index3")
            wait_until(lambda: len(export_records(cluster)) == len(calls), "all calls are sealed")
            cluster.kill_node("proxy2")
            yield playback
        finally:
            follower.kill()


@pytest.fixture(scope="module")
def cluster(playback):
    return playback.cluster


def export_records(cluster, *options):
    return [json.loads(line) for line in cluster.run_client("export", *options).stdout.splitlines()]


def read_statistics(cluster, dimension, *options):
    return json.loads(cluster.run_client("stats", "--by", dimension, "--json", *options).stdout)


def get_scripted_call(calls):
    return next(call for call in calls if call["is_scripted"])


def test_export_and_its_follower_have_each_call(cluster, calls, followed_file):
    records = export_records(cluster)
    assert (sorted((sorted(record["call_ids"]), record["from"]) for record in records) ==
            sorted((sorted(call["call_ids"]), call["from"]) for call in calls))
    assert all((record["answered_at"] is not None) == (record["final_status"] == 200) for record in records)
    manifest = json.loads(cluster.run_client("show", records[0]["id"], "--json").stdout)
    assert records[0]["revision"] == manifest["revision"]
    later_records = export_records(cluster, "--cursor", records[9]["cursor"])
    assert sorted(record["id"] for record in later_records) == sorted(record["id"] for record in records[10:])
    ids = {record["id"] for record in records}
    wait_until(lambda: set(re.findall(r'"id":"(.*?)"', followed_file.read_text())) == ids,
               "the follower has all calls", 20)
    rows = list(csv.DictReader(io.StringIO(cluster.run_client("export", "--format", "csv").stdout)))
    assert ({row["id"]: (row["from"], json.loads(row["attempts"])) for row in rows} ==
            {record["id"]: ("'" + record["from"], record["attempts"]) for record in records})
    assert "not from an export" in cluster.run_client("export", "--cursor", "x", exit_codes=(2,)).stderr
    assert "export" in cluster.run_client("audit").stdout


@pytest.mark.parametrize("interval", ["2s", "1m", "1d"])
@pytest.mark.parametrize("dimension", ["peer", "node"])
def test_statistics_equal_the_ground_truth(playback, cluster, true_attempts, dimension, interval):
    # The generator can send a packet late, and the times of one attempt can be from two nodes.
    tolerance = 0.1 + playback.wait_for_end()["max_lateness_ms"] / 1000
    rows_by_key = collections.defaultdict(list)
    for row in read_statistics(cluster, dimension, "--interval", interval, "--since", "10m")["rows"]:
        if row["attempt_count"]:
            rows_by_key[row[dimension], row["direction"]].append(row)
    assert rows_by_key.keys() == true_attempts[dimension].keys()
    for key, attempts in true_attempts[dimension].items():
        rows = rows_by_key[key]
        delays = [attempt.post_dial_delay for attempt in attempts if attempt.post_dial_delay]
        durations = [attempt.duration for attempt in attempts if attempt.duration]
        assert ([sum(row[f"{name}_count"] for row in rows) for name in ("attempt", "answered", "alerted")] ==
                [len(attempts), len(durations), len(delays)]), key
        assert (sum((collections.Counter(row["statuses"]) for row in rows), collections.Counter()) ==
                collections.Counter(attempt.status for attempt in attempts)), key
        for field, count_field, values in [("mean_duration_seconds", "answered_count", durations),
                                           ("mean_post_dial_delay_seconds", "alerted_count", delays)]:
            if values:
                mean = sum((row[field] or 0) * row[count_field] for row in rows) / len(values)
                assert mean == pytest.approx(statistics.mean(values), abs=tolerance), (key, field)


def test_quality_figures_are_those_of_the_calls_that_a_search_finds(cluster):
    rows = [row for row in read_statistics(cluster, "peer", "--interval", "1000d")["rows"]
            if row["poor_audio_count"]]
    assert rows
    for row in rows:
        for options, count in [(("--max-mos", "3.4"), row["poor_audio_count"]),
                               *((("--finding", kind), count) for kind, count in row["findings"].items())]:
            assert len(search_calls(cluster, "--peer", row["peer"], *options)) == count, (row, options)
    assert rows[0]["peer"] in cluster.run_client("stats", "--by", "peer").stdout


def search_calls(cluster, *options):
    return json.loads(cluster.run_client("search", "--json", "--limit", 1000, *options).stdout)["calls"]


def test_search_by_header_user_agent_and_codec(cluster, calls, messages):
    def find_root_ids(*options):
        return {call["call_id"] for call in search_calls(cluster, *options)}

    root_id = get_scripted_call(calls)["call_ids"][0]
    assert find_root_ids("--header", f"x-cid: {root_id}") == {root_id}
    refusal = cluster.run_client("search", "--header", "X-Account=1", exit_codes=(2,))
    assert "--indexed-header X-Account" in refusal.stderr
    user_agent = next(filter(None, (get_header(text, "User-Agent") for *_, text in messages)))
    call_ids = {get_header(text, "Call-ID") for *_, text in messages
                if user_agent in get_header(text, "(?:User-Agent|Server)")
                and "INVITE" in get_header(text, "CSeq")}
    assert find_root_ids("--user-agent", user_agent.upper()) == {
        call["call_ids"][0] for call in calls if call_ids & {*call["call_ids"]}}
    # An unanswered call may have no RTP.
    g729_ids = {call["call_ids"][0] for call in calls if "g729" in call["features"]}
    answered_ids = g729_ids & find_root_ids("--status", "200")
    assert answered_ids and answered_ids <= find_root_ids("--codec", "g.729") <= g729_ids


def test_prometheus_has_the_figures_the_panels_and_the_rules(cluster, true_attempts, tmp_path):
    directory = REPOSITORY_ROOT / "packaging/monitoring"
    shutil.copy(directory / "alerts.yml", tmp_path)
    (tmp_path / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{
            "job_name": "callcap", "scheme": "https", "authorization": {"credentials": cluster.token},
            "tls_config": {"ca_file": cluster.client_environment["CALLCAP_CA_FILE"]},
            "static_configs": [{"targets": [cluster.nodes[name].url.removeprefix("https://")
                                            for name in ("index1", "index2")]}],
        }],
    }))

    def request_json(path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{PROMETHEUS_ADDRESS}/api/v1/{path}") as response:
            return json.load(response)["data"]

    def query_samples(expression):
        return request_json("query?" + urllib.parse.urlencode({"query": expression}))["result"]

    def has_both_targets():
        try:
            return len(query_samples("count by (instance) (callcap_peer_attempts)")) == 2
        except OSError:
            return False

    with (
        enter_namespace(cluster.description["hub_namespace"]),
        start_command("prometheus", f"--config.file={tmp_path}/prometheus.yml",
                      f"--storage.tsdb.path={tmp_path}/data",
                      f"--web.listen-address={PROMETHEUS_ADDRESS}", log_file=tmp_path / "log"),
    ):
        wait_until(has_both_targets, "Prometheus has scraped both nodes", 60)
        samples = query_samples("max by (node, direction) (callcap_node_attempts > 0)")
        assert ({(sample["metric"]["node"], sample["metric"]["direction"]): int(sample["value"][1])
                 for sample in samples} ==
                {key: len(attempts) for key, attempts in true_attempts["node"].items()})
        [total] = query_samples("sum(max by (peer, direction) (callcap_peer_attempts))")
        assert int(total["value"][1]) == sum(map(len, true_attempts["peer"].values()))
        panels = json.loads((directory / "dashboard.json").read_text())["panels"]
        expressions = [target["expr"] for panel in panels
                       for target in panel["targets"] if re.search("callcap_(peer|node)_", target["expr"])]
        assert expressions and all(map(query_samples, expressions))
        [group] = [group for group in request_json("rules")["groups"] if group["name"] == "callcap-traffic"]
        for rule in group["rules"]:
            assert rule["health"] != "err"
            # Without its thresholds, each rule has a value. The generator's peers only send calls.
            expression = re.sub(r"[<>]=? [\d.]+", ">= 0", rule["query"]).replace("outbound", "inbound")
            assert query_samples(expression), rule["name"]


def test_point_of_a_plot_leads_to_its_calls(cluster, browser, tmp_path):
    browser.sign_in(cluster.nodes["index1"].url, cluster.token)
    browser.wait_for_element("nav a", "Statistics").click()
    browser.wait_for_element(".plot")
    browser.wait_for_element("[name=since]").send_keys("5m")
    browser.wait_for_element("[name=interval]").send_keys("2s\n")
    browser.wait_for_element(".totals footer", "A point is 2 s")
    browser.save_screenshot(str(tmp_path / "statistics.png"))
    browser.wait_for_element("button", "Download CSV").click()
    rows = list(csv.DictReader(wait_for_file(browser, tmp_path, "calls-*.csv").open()))
    assert {row["id"] for row in rows} == {record["id"] for record in export_records(cluster)}

    browser.select_elements(".totals .legend")[0].click()
    browser.wait_for_element("h1", "Statistics of")
    point = browser.select_elements("[aria-label=Attempts] .series0 circle")[0]
    peer, attempt_count = re.fullmatch(r"(\S+) .*: (\d+).*", point.get_attribute("textContent")).groups()
    point.click()
    browser.wait_for_element(".calls")
    rows = browser.select_elements(".calls tbody tr")
    assert len(rows) == int(attempt_count) and all(peer in row.text for row in rows)


def test_search_page_finds_a_header_or_names_the_option(cluster, browser, calls):
    browser.sign_in(cluster.nodes["index1"].url + "/#/search?header=X-Account%3D1", cluster.token)
    browser.wait_for_element("[role=alert]", "--indexed-header X-Account")
    field = browser.wait_for_element("[name=header]")
    field.clear()
    field.send_keys(f"X-CID={get_scripted_call(calls)['call_ids'][0]}\n")
    browser.wait_for_element(".calls", get_scripted_call(calls)["from"])
    assert len(browser.select_elements(".calls tbody tr")) == 1


def test_click_on_the_worst_window_plays_that_moment(cluster, browser, calls, tmp_path):
    call_id = get_scripted_call(calls)["call_ids"][0]
    hops = json.loads(cluster.run_client("show", call_id, "--json").stdout)["media_path"]
    mos, start, hop_number = min((period["mos"], period["start"], index + 1) for index, hop in enumerate(hops)
                                 for period in hop["timeline"] if period["state"] == "measured")
    assert mos < 4
    assert re.search(rf"(?s)Quality over time.*\n +{hop_number} .*%.* {mos:.1f}\b",
                     cluster.run_client("show", call_id).stdout)

    browser.sign_in(cluster.nodes["index1"].url, cluster.token)
    browser.wait_for_element("h1", "Search calls")
    replace_fetch(browser, "provisional=false", """async (response) => {
      const body = await response.json();
      if (body.media_path) body.media_path.at(-1).timeline[0].state = 'unknown';
      return new Response(JSON.stringify(body), response);
    }""")
    browser.get(f"{cluster.nodes['index1'].url}/#/calls/{urllib.parse.quote(call_id, safe='')}")
    assert "unknown" in browser.wait_for_element(".quality .bar.gap").get_attribute("title")
    assert browser.select_elements(".quality .reports")
    bars = browser.select_elements(f".measurements[data-hop='{hop_number}'] .bar")
    [(period, bar)] = [pair for pair in zip(hops[hop_number - 1]["timeline"], bars, strict=True)
                       if pair[0]["start"] == start]
    browser.execute_script(
        "addEventListener('loadedmetadata', ({target}) => window.position = target.currentTime, true);"
        "arguments[0].scrollIntoView({block: 'center'})", bar)
    ActionChains(browser).click(bar).perform()
    assert "MOS" in browser.wait_for_element(".readout").text
    wait_for_script(browser, "window.position !== undefined")
    first, last, origin = (datetime.datetime.fromisoformat(time).timestamp()
                           for time in (period["start"], period["end"], hops[hop_number - 1]["start"]))
    expected_position = max(0, (first + last) / 2 - origin - 0.5)
    assert browser.execute_script("return position") == pytest.approx(expected_position, abs=0.2)
    browser.save_screenshot(str(tmp_path / "quality.png"))


def test_deleted_call_leaves_the_export_and_the_statistics(cluster, calls):
    def count_inbound_attempts():
        return sum(row["attempt_count"] for row in read_statistics(cluster, "peer")["rows"]
                   if row["direction"] == "inbound")

    call_id = get_scripted_call(calls)["call_ids"][0]
    attempt_count = count_inbound_attempts()
    cluster.run_client("delete", call_id)
    assert call_id not in cluster.run_client("export").stdout
    assert count_inbound_attempts() == attempt_count - 1


def test_outage_of_a_sniffer_makes_the_time_incomplete(cluster, browser):
    wait_until(lambda: "proxy2: node_down" in cluster.run_client("stats", "--by", "node").stdout,
               "the statistics name the outage", 40)
    rows = read_statistics(cluster, "node", "--interval", "1000d")["rows"]
    assert rows and all(row["is_incomplete"] for row in rows)
    browser.sign_in(cluster.nodes["index1"].url + "/#/statistics?by=node", cluster.token)
    browser.wait_for_element(".card", "proxy2: node_down")
    assert browser.select_elements(".plot .incomplete")
