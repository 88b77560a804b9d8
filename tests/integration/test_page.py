"""The page's behavior with limited scopes, failing nodes, browser history and untidy input."""

import base64
import contextlib
import json
import struct
import time
import wave

import pylibsrtp
import pytest
from capture_files import read_pcapng
from selenium.webdriver.support.wait import WebDriverWait
from synthetic_call import PCMU_SECTION, SyntheticCall
from test_clients import open_packet_socket
from test_split_cases import CASE_DIRECTORY, split_manifests

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import run_command, wait_until

MEDIA_KEY = "WVNfX19zZW1jdGwgKCkgewkyMjA7fQp9CnVubGVz"
SRTP_SECTION = (
    "m=audio {} RTP/SAVP 0 101\r\na=rtpmap:101 telephone-event/8000\r\n"
    f"a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:{MEDIA_KEY}"
)
PAGE_SIZE = 50

pytestmark = pytest.mark.live


def send_srtp(party):
    """Sends the highest sample value for less than the player's drift limit, and then the digit 7."""
    policy = pylibsrtp.Policy(base64.b64decode(MEDIA_KEY), pylibsrtp.Policy.SSRC_ANY_OUTBOUND)
    session = pylibsrtp.Session(policy)
    for index, (payload_type, payload) in enumerate([(0, b"\x80" * 160)] * 20 + [(101, b"\7\x8a\0\xa0")]):
        header = struct.pack("!BBHII", 0x80, payload_type, index, 160 * index, party.ssrc)
        party.send_datagram(index * 0.02, session.protect(header + payload))


def make_outgoing_attempt(call_id, host, time):
    """Returns an INVITE from the gateway, which `host` rejects."""
    call = SyntheticCall(None, call_id=call_id, caller_host="198.18.0.2", gateway_host=host)
    call.packets.clear()
    call.caller.send_sip(time, "INVITE sip:b@example.com SIP/2.0", "1 INVITE")
    call.callee.send_sip(time + 0.05, "SIP/2.0 486 Reason", "1 INVITE")
    return call


def list_special_calls():
    failover = SyntheticCall(None, call_id="failover", from_tag="failover", port=21006)
    del failover.packets[1:]
    failover.callee.send_sip(-0.1, "SIP/2.0 503 Reason", "1 INVITE")
    failover.packets.append((0, failover.packets[0][1].replace(b"z9hG4bK1", b"z9hG4bK2")))
    failover.packets.append((0.1, failover.packets[1][1].replace(b"bK1", b"bK2").replace(b" 503 ", b" 180 ")))
    # A final response to the caller would end a leg that only rings, and so the call.
    rejected = SyntheticCall(None, call_id="rejected", from_tag="rejected", port=21008)
    del rejected.packets[1:]
    rejected.callee.send_sip(0.2, "SIP/2.0 503 Reason", "1 INVITE")
    answered = SyntheticCall(None, call_id="answered", caller_host="198.18.0.2", gateway_host="198.18.0.51",
                             port=21010, invite_headers="X-CID: rejected\r\n")
    answered.packets = [(time + 0.01, packet) for time, packet in answered.packets]
    calls = [
        failover,
        rejected,
        answered,
        make_outgoing_attempt("forked", "198.18.0.50", -0.2),
        make_outgoing_attempt("forked", "198.18.0.51", -0.199),
        SyntheticCall(0.8, call_id="transferred", port=21000),
    ]
    replaces = "Replaces: transferred;from-tag=caller-tag;to-tag=to-caller-tag\r\n"
    target = SyntheticCall(None, call_id="target", from_tag="target", port=21002, invite_headers=replaces)
    target.packets = [(time + 0.7, packet) for time, packet in target.packets]
    callee_only = SyntheticCall(1, call_id="callee-only", port=21004)
    callee_only.callee.ssrc = 1000
    callee_only.callee.send_rtp(0, 1)
    overridden = make_outgoing_attempt("overridden", "198.18.0.50", -0.2)
    overridden.packets = [(time, packet.replace(b"+120", "\u202e0".encode()))
                          for time, packet in overridden.packets]
    return [*calls, target, callee_only, overridden]


def list_frames():
    calls = [("srtp", SRTP_SECTION, 0), ("gsm", "m=audio {} RTP/AVP 3", 3), ("running", PCMU_SECTION, 0)]
    calls += [("dtls", "m=audio {} UDP/TLS/RTP/SAVP 0", 0)]
    calls += [("reused", PCMU_SECTION, 0)] * PAGE_SIZE
    frames = [frame for call in list_special_calls() for frame in call.list_frames()]
    for index, (call_id, section, payload_type) in enumerate(calls):
        duration = None if call_id == "running" else 1
        call = SyntheticCall(
            duration, section, call_id=call_id, from_tag=f"tag{index}", port=20000 + 2 * index
        )
        for party in call.caller, call.callee:
            party.ssrc += 2 * index
            if section == SRTP_SECTION:
                send_srtp(party)
            else:
                party.send_rtp(0, 1, payload_type)
        frames += call.list_frames()
    return sorted(frames, key=lambda frame: frame.time)


def send_frames(cluster, frames):
    """Sends `frames` through the gateway, with their own spacing."""
    node = cluster.description["nodes"][0]
    time_shift = time.monotonic() - frames[0].time / 1e6
    with (
        open_packet_socket(node["namespace"], "core") as egress,
        open_packet_socket(cluster.description["hub_namespace"], node["interfaces"][0]["peer"]) as ingress,
    ):
        for _, microseconds, frame in frames:
            time.sleep(max(0, microseconds / 1e6 + time_shift - time.monotonic()))
            (egress if frame[26:30] == bytes([198, 18, 0, 2]) else ingress).send(frame)


@contextlib.contextmanager
def capture_frames(frames, node_options=()):
    """Starts a cluster with one gateway, and sends `frames` through it."""
    gateway = {"name": "gw1", "interfaces": [{"name": "core", "addresses": ["198.18.0.2"]}]}
    with start_cluster(add_service_nodes({"nodes": [gateway]}), node_options) as cluster:
        send_frames(cluster, frames)
        yield cluster


@pytest.fixture(scope="module")
def cluster():
    with capture_frames(list_frames()) as cluster:
        yield cluster


def open_sealed_call(cluster, browser, call_id, token=None):
    cluster.run_client("fetch", call_id, "--wait", "-o", "/dev/null")
    browser.sign_in(f"{cluster.description['urls'][0]}/#/calls/{call_id}", token or cluster.token)
    browser.wait_for_element(".ladder-row", "INVITE")


def test_call_in_progress_recovers_from_a_failed_refresh(cluster, browser):
    time.sleep(3)
    browser.sign_in(f"{cluster.description['urls'][0]}/#/calls/running", cluster.token)
    browser.wait_for_element(".notice", "not yet sealed")
    browser.set_network_conditions(offline=True, latency=0, throughput=0)
    browser.wait_for_element("[role=alert]", "is unreachable")
    browser.delete_network_conditions()
    browser.wait_for_element(".facts", "running")


def test_call_in_progress_has_a_provisional_dump(cluster, browser, tmp_path):
    wait_until(
        lambda: "103 packets" in cluster.run_client("show", "running", "--provisional").stdout,
        "the packets are stored",
    )
    cluster.run_client("fetch", "running", "-o", tmp_path, exit_codes=[3])
    cluster.run_client("fetch", "running", "--provisional", "-o", tmp_path / "expected")
    assert (
        len(list(read_pcapng(tmp_path / "expected"))) == 103
        and b"Provisional" in (tmp_path / "expected").read_bytes()
    )
    browser.sign_in(f"{cluster.description['urls'][0]}/#/calls/running", cluster.token)
    browser.wait_for_element("main a", "stored so far").click()
    browser.wait_for_element(".ladder-row", "INVITE")
    browser.wait_for_element("button", "Download pcapng").click()
    WebDriverWait(browser, 30).until(lambda _: list(tmp_path.glob("*.provisional.pcapng")))


def test_call_in_progress_has_no_outcome_of_an_ended_leg(cluster, browser):
    def list_legs(call_id):
        return json.loads(cluster.get_resource("index1", f"/v1/calls/{call_id}").body).get("legs", [])

    wait_until(lambda: [attempt["final_status"] for leg in list_legs("failover")
                        for attempt in leg["attempts"]] == [503, 0], "the second attempt rings")
    wait_until(lambda: [leg["end_reason"] for leg in list_legs("transferred")] == ["bye", ""],
               "the first leg is replaced")
    wait_until(lambda: [leg["final_status"] for leg in list_legs("rejected")] == [503, 200],
               "the first leg has failed and the second is answered")
    browser.sign_in(f"{cluster.description['urls'][0]}/#/calls/failover", cluster.token)
    assert "final status" not in browser.wait_for_element(".facts", "failover").text.lower()
    browser.wait_for_element(".notice", "not yet sealed")
    browser.wait_for_element("[name=call_id]").send_keys("rejected\n")
    assert "final status" not in browser.wait_for_element(".facts", "rejected").text.lower()
    browser.wait_for_element("[name=call_id]").send_keys("transferred\n")
    assert "bye" not in browser.wait_for_element(".facts", "transferred").text


def test_health_page_keeps_the_selection_and_reports_a_hung_node(cluster, browser):
    browser.sign_in(f"{cluster.description['urls'][0]}/#/health", cluster.token)
    browser.execute_script(
        "getSelection().selectAllChildren(arguments[0])", browser.wait_for_element("th", "Roles")
    )
    browser.set_window_size(1400, 400)
    browser.execute_script("scrollTo(0, 100)")
    update_text = browser.wait_for_element("header .actions").text
    WebDriverWait(browser, 30).until(
        lambda _: browser.wait_for_element("header .actions").text != update_text
    )
    assert browser.execute_script("return getSelection().toString()").lower() == "roles"
    assert browser.execute_script("return scrollY") == 100
    with cluster.pause_node("index1"):
        browser.wait_for_element("[role=alert]", "did not answer")
        assert "healthy" not in browser.wait_for_element("main").text
    browser.wait_for_element(".tiles", "4 of 4")


def test_untidy_input_gives_no_script_error(cluster, browser):
    url = cluster.description["urls"][0]
    browser.sign_in(f"{url}/#/calls/", f"“{cluster.token}”")
    browser.wait_for_element("h1", "Search calls")
    browser.get(f"{url}/#/calls/%")
    browser.wait_for_element("h1", "Call not found")
    for call_id in ".", "..":
        browser.wait_for_element("[name=call_id]").send_keys(call_id + "\n")
        browser.wait_for_element(".notice", f'no call with Call-ID "{call_id}"')
    browser.wait_for_element("[name=call_id]").send_keys("Call-ID:srtp\n")
    browser.wait_for_element(".facts", "srtp")


def test_search_link_means_the_same_in_another_zone_and_tab(cluster, browser):
    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Pacific/Kiritimati"})
    browser.sign_in(cluster.description["urls"][0], cluster.token)
    browser.wait_for_element("[name=number]").send_keys("020 7946 0000")
    browser.wait_for_element("[name=on]").send_keys("today\n")
    WebDriverWait(browser, 30).until(lambda _: "Kiritimati" in browser.current_url)
    link = browser.current_url
    assert "today" not in link
    browser.wait_for_element("main[aria-busy=false]")
    row_count = len(browser.select_elements(".calls tbody tr"))
    assert row_count > 0
    browser.switch_to.new_window("tab")
    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Pacific/Pago_Pago"})
    browser.get(link)
    browser.wait_for_element("footer", "The day is that of Pacific/Kiritimati")
    assert len(browser.select_elements(".calls tbody tr")) == row_count


def test_back_keeps_older_results(cluster, browser):
    browser.sign_in(cluster.description["urls"][0], cluster.token)
    browser.wait_for_element("button", "Show older calls").click()
    browser.wait_for_element(f".calls tbody tr:nth-child({PAGE_SIZE + 1})").click()
    browser.wait_for_element(".facts")
    browser.back()
    browser.wait_for_element(f".calls tbody tr:nth-child({PAGE_SIZE + 1})")
    WebDriverWait(browser, 30).until(lambda _: browser.execute_script("return scrollY") > 0)


def test_srtp_with_keys_gives_audio_and_digits(cluster, browser, tmp_path):
    open_sealed_call(cluster, browser, "srtp")
    browser.wait_for_element("button", "Play audio")
    browser.wait_for_element("button", "List DTMF").click()
    browser.wait_for_element(".action-output", "20 ms")
    events = json.loads(cluster.run_client("dtmf", "srtp", "--json").stdout)["events"]
    assert {(event["direction"], event["digit"]) for event in events} == {
        ("caller_to_callee", "7"),
        ("callee_to_caller", "7"),
    }
    assert len(cluster.run_client("dtmf", "srtp").stdout.splitlines()) == 3
    cluster.run_client("audio", "srtp", "-o", tmp_path / "call.wav")
    with wave.open(str(tmp_path / "call.wav")) as audio:
        assert audio.readframes(audio.getnframes()).count(struct.pack("<h", 32124)) == 2 * 20 * 160


def test_lone_callee_is_on_the_channel_that_the_player_names(cluster, browser, tmp_path):
    open_sealed_call(cluster, browser, "callee-only")
    browser.wait_for_element("button", "Play audio").click()
    browser.wait_for_element(".player", "caller left, callee right")
    browser.wait_for_element(".player a", "Save WAV").click()
    [path] = WebDriverWait(browser, 30).until(
        lambda _: [path for path in tmp_path.glob("*.wav") if path.stat().st_size])
    with wave.open(str(path)) as audio:
        assert audio.getnchannels() == 2
        samples = memoryview(audio.readframes(audio.getnframes())).cast("h")
    assert not any(samples[0::2]) and any(samples[1::2])


def test_equal_invites_to_two_gateways_have_an_arrow_each(cluster, browser):
    open_sealed_call(cluster, browser, "forked")
    hops = []
    for row in browser.select_elements(".ladder-row[title='INVITE']"):
        row.click()
        hops.append(browser.wait_for_element(".message .muted").text.split(" · ")[0])
    assert hops == [f"198.18.0.2:5060 → 198.18.0.{host}:5060" for host in (50, 51)]


def test_direction_override_in_a_packet_is_escaped(cluster, browser):
    open_sealed_call(cluster, browser, "overridden")
    assert "\\u{202e}0" in browser.wait_for_element("h1").text
    assert "\u202e" not in browser.execute_script("return document.body.textContent")


def test_unplayable_audio_has_a_reason(cluster, browser):
    open_sealed_call(cluster, browser, "dtls")
    browser.wait_for_element(".badge", "SRTP")
    browser.wait_for_element(".unplayable", "encrypted")
    cluster.run_client("fetch", "gsm", "--wait", "-o", "/dev/null")
    browser.wait_for_element("[name=call_id]").send_keys("gsm\n")
    browser.wait_for_element(".unplayable", "GSM")


def test_several_matches_have_ids_and_a_download_leaves_the_player(cluster, browser, tmp_path):
    call_id = json.loads(cluster.get_resource("index1", "/v1/calls/reused").body)["calls"][0]["id"]
    cluster.run_client("fetch", call_id, "--wait", "-o", "/dev/null")
    browser.sign_in(f"{cluster.description['urls'][0]}/#/calls/reused", cluster.token)
    row = browser.wait_for_element(".calls tbody tr", call_id)
    assert "gw1" in row.text and " 200" in row.text
    row.click()
    browser.wait_for_element("button", "Play audio").click()
    browser.wait_for_element("audio")
    browser.wait_for_element("button", "Download pcapng").click()
    WebDriverWait(browser, 30).until(lambda _: list(tmp_path.glob("*.pcapng")))
    assert browser.select_elements("audio")


def test_signaling_scope_is_explained_and_gets_no_key(cluster, browser, tmp_path):
    token = cluster.run_client("token", "create", "support", "--scope", "signaling").stdout.strip()
    open_sealed_call(cluster, browser, "srtp", token)
    browser.wait_for_element(".scope", "your download has no media")
    browser.wait_for_element("button", "Download signaling").click()
    WebDriverWait(browser, 30).until(lambda _: list(tmp_path.glob("*-signaling.pcapng")))
    for resource in "pcapng", "pcap", "messages":
        assert MEDIA_KEY.encode() in cluster.get_resource("index1", f"/v1/calls/srtp/{resource}").body
        body = cluster.get_resource("index1", f"/v1/calls/srtp/{resource}", token).body
        assert MEDIA_KEY.encode() not in body and body.count(b"inline:" + b"X" * len(MEDIA_KEY)) == 2


def replace_fetch(browser, url_part, function):
    """Passes each response whose URL has `url_part` through the JavaScript `function`."""
    browser.execute_script(
        "const original = fetch;"
        "window.fetch = async (url, options) => {"
        "  const response = await original(url, options);"
        f"  return url.includes(arguments[0]) ? ({function})(response, options.signal) : response;"
        "}",
        url_part,
    )


def delay_responses(browser, url_part):
    """Holds a complete response back until release_response."""
    replace_fetch(browser, url_part, """async (response) => {
      const body = await response.blob();
      await new Promise((resolve) => { window.releaseResponse = resolve; });
      return new Response(body, response);
    }""")
    browser.execute_script(
        "window.urlCount = 0; const original = URL.createObjectURL;"
        "URL.createObjectURL = (blob) => { ++urlCount; return original(blob); }"
    )


def wait_for_script(browser, expression):
    WebDriverWait(browser, 30, 0.05).until(lambda _: browser.execute_script(f"return {expression}"))


def release_response(browser):
    """Returns the number of files that the page has since played or saved."""
    browser.execute_script("releaseResponse()")
    time.sleep(1)
    return browser.execute_script("return urlCount")


@pytest.mark.parametrize("leaves_by", ["navigation", "sign_out"])
def test_late_audio_does_not_play_after_its_page(cluster, browser, leaves_by):
    open_sealed_call(cluster, browser, "srtp")
    delay_responses(browser, "/wav")
    browser.wait_for_element("button", "Play audio").click()
    wait_for_script(browser, "!!window.releaseResponse")
    if leaves_by == "navigation":
        browser.wait_for_element("[name=call_id]").send_keys("gsm\n")
        browser.wait_for_element(".facts", "gsm")
    else:
        browser.wait_for_element("#sign-out").click()
    assert release_response(browser) == 0 and browser.select_elements("[role=alert]") == []


def test_sign_out_ends_the_player_and_the_download_of_another_tab(cluster, browser):
    open_sealed_call(cluster, browser, "srtp")
    browser.wait_for_element("button", "Play audio").click()
    player = browser.wait_for_element("audio")
    browser.execute_script("window.player = arguments[0]; player.loop = true", player)
    delay_responses(browser, "/pcapng")
    browser.wait_for_element("button", "Download pcapng").click()
    wait_for_script(browser, "!!window.releaseResponse")
    first_tab = browser.current_window_handle
    browser.switch_to.new_window("tab")
    browser.get(cluster.description["urls"][0])
    browser.wait_for_element("#sign-out", "Sign out").click()
    browser.switch_to.window(first_tab)
    browser.wait_for_element("h1", "Sign in")
    assert release_response(browser) == 0 and browser.execute_script("return player.paused")
    assert browser.execute_script(
        "const audio = new Audio(player.src);"
        "return new Promise((resolve) => audio.onerror = audio.onloadeddata = ({type}) => resolve(type))"
    ) == "error"


@pytest.mark.parametrize("change", ["revision = 'old'", "media_path.reverse()"])
def test_page_of_a_changed_call_plays_nothing(cluster, browser, change):
    open_sealed_call(cluster, browser, "srtp")
    replace_fetch(browser, "calls/srtp?", f"""async (response) => {{
      const manifest = await response.json();
      manifest.{change};
      return Response.json(manifest);
    }}""")
    browser.wait_for_element("[name=call_id]").send_keys("srtp\n")
    browser.wait_for_element("tr button", "Play").click()
    browser.wait_for_element(".action-output", "The call has changed")
    assert browser.select_elements("audio") == []


def test_stalled_download_is_reported_on_the_next_page(cluster, browser):
    open_sealed_call(cluster, browser, "srtp")
    replace_fetch(browser, "/pcapng", """(response, signal) => new Response(new ReadableStream({
      start: (stream) => signal.addEventListener('abort', () => stream.error(signal.reason)),
    }), response)""")
    browser.wait_for_element("button", "Download pcapng").click()
    browser.wait_for_element("[name=call_id]").send_keys("gsm\n")
    assert "The download of" in browser.wait_for_element("#alerts [role=alert]", "did not answer").text


def test_previous_call_is_not_shown_while_the_node_is_paused(cluster, browser):
    open_sealed_call(cluster, browser, "srtp")
    with cluster.pause_node("index1"):
        browser.wait_for_element("[name=call_id]").send_keys("gsm\n")
        assert browser.wait_for_element("main[aria-busy=true]").text == "Loading…"
    browser.wait_for_element(".facts", "gsm")


def test_archive_without_some_calls_says_so_in_its_name(cluster, browser, tmp_path):
    open_sealed_call(cluster, browser, "srtp")
    replace_fetch(browser, "v1/calls?", """async (response) => {
      const {calls} = await response.json();
      return Response.json({calls: ['srtp', 'absent'].map((id) => ({...calls[0], id}))});
    }""")
    browser.wait_for_element("nav a", "Search").click()
    browser.wait_for_element("button", "Download as one archive").click()
    WebDriverWait(browser, 30).until(lambda _: (tmp_path / "calls-1-of-2.tar").exists())


def test_empty_page_with_a_next_page_is_not_the_end(cluster, browser):
    open_sealed_call(cluster, browser, "srtp")
    replace_fetch(browser, "v1/calls?", "() => Response.json({calls: [], next_page_token: 'next'})")
    browser.wait_for_element("nav a", "Search").click()
    browser.wait_for_element("button", "Show older calls")
    assert "No calls match" not in browser.wait_for_element("main").text


def test_maintenance_page_reserves_and_releases_a_node(cluster, browser):
    browser.sign_in(f"{cluster.description['urls'][0]}/#/maintenance", cluster.token)
    browser.wait_for_element("option", "index2").click()
    wait_until(lambda: cluster.run_client("status", "--safe-to-stop", "index2",
                                          exit_codes=(0, 1)).returncode == 0, "index2 is safe to stop")
    browser.wait_for_element("button", "Start maintenance").click()
    browser.wait_for_element("td", "index2")
    browser.wait_for_element("option", "index3").click()
    browser.wait_for_element("button", "Is it safe to stop?").click()
    browser.wait_for_element("[role=status]", "not safe to stop")
    browser.wait_for_element("option", "index2").click()
    browser.wait_for_element("button", "End maintenance").click()
    browser.wait_for_element(".empty", "No node is in maintenance")
    browser.wait_for_element("input[name=name]").send_keys("relay9")
    browser.wait_for_element("button", "Create join token").click()
    browser.wait_for_element("pre", "--token callcap-join-")


def test_redundancy_is_unknown_while_a_store_node_is_down(cluster, browser):
    browser.sign_in(f"{cluster.description['urls'][0]}/#/calls/%", cluster.token)
    browser.wait_for_element("h1", "Call not found")
    with cluster.pause_node("index3"):
        browser.wait_for_element("nav a", "Cluster health").click()
        browser.wait_for_element(".tiles", "store nodes down: 1")
        # A slow node can be down too for a moment.
        wait_until(lambda: "unknown (store nodes down: 1)" in cluster.run_client("status").stdout,
                   "the status command counts one store node as down", 60)
    browser.wait_for_element(".tiles", "4 of 4")


def test_direction_override_does_not_reverse_a_number(cluster, browser):
    browser.get(cluster.description["urls"][0])
    call = {"id": "a", "state": "sealed", "start": "2027-01-08T10:00:05Z", "from": "\u202e1234"}
    render_component(browser, "tables.js", "createCallTable", [call | dict(peers=[], nodes=[], findings=[])])
    browser.wait_for_element("td", "\\u{202e}1234")


def render_component(browser, module, function, argument):
    """Replaces the page's content by the element that `function` of the page's `module` returns."""
    browser.wait_for_element("main[aria-busy=false]")
    browser.execute_script(
        "const [module, name, argument] = arguments;"
        "return import(module).then((exports) => "
        "document.querySelector('main').replaceChildren(exports[name](argument)))",
        f"/{module}", function, argument,
    )


def test_diagram_marks_the_relay_that_does_not_forward(cluster, browser, tmp_path):
    [manifest] = split_manifests(CASE_DIRECTORY / "rtpengine-sparse-audio-not-forwarded/input", tmp_path)
    browser.get(cluster.description["urls"][0])
    render_component(browser, "media_diagram.js", "createMediaDiagram", manifest)
    [party] = browser.select_elements(".party.broken")
    assert "relay2" in party.text and browser.select_elements(".edge.broken") == []
    assert [name.text for name in browser.select_elements(".party.node .name")] == ["gw1"]


def test_gap_table_has_the_end_time(cluster, browser):
    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "UTC"})
    browser.get(cluster.description["urls"][0])
    gap = {"node": "gw1", "reason": "node_down", "message": ""}
    times = {"start": "2027-01-08T10:00:05Z", "end": "2027-01-08T10:01:17Z"}
    render_component(browser, "tables.js", "createGapTable", [gap | times])
    browser.wait_for_element("td", "10:01:17")


def test_http_1_0_gets_a_length_instead_of_chunks(cluster, tmp_path):
    cluster.run_client("fetch", "srtp", "--wait", "-o", tmp_path / "expected")
    headers = run_command(
        "curl",
        "--http1.0",
        "--raw",
        "--insecure",
        "--noproxy",
        "*",
        "--oauth2-bearer",
        cluster.token,
        "-D",
        "-",
        "-o",
        tmp_path / "dump",
        f"{cluster.description['urls'][0]}/v1/calls/srtp/pcapng",
    ).stdout
    expected = (tmp_path / "expected").read_bytes()
    assert (tmp_path / "dump").read_bytes() == expected and f"Content-Length: {len(expected)}" in headers


def test_worst_false_is_newest_first(cluster, browser):
    browser.sign_in(f"{cluster.description['urls'][0]}/#/search?worst=false", cluster.token)
    browser.wait_for_element("footer", "Newest first")
