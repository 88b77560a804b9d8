"""The page across tabs, history entries, time zones and screen sizes, and its exports and privacy choices."""

import json
import tarfile

import pytest
from capture_files import read_pcapng
from selenium.webdriver.support.wait import WebDriverWait
from synthetic_call import SyntheticCall
from test_page import (
    PAGE_SIZE, capture_frames, delay_responses, open_sealed_call, replace_fetch, send_frames, wait_for_script,
)

PEER = "198.18.0.98"
# Its media is on MEDIA_HOST.
SPLIT_PEER = "198.18.0.96"
MEDIA_HOST = "198.18.0.97"

pytestmark = pytest.mark.live


def make_call(call_id, index, duration=1, **options):
    call = SyntheticCall(duration, call_id=call_id, from_tag=f"tag{index}", port=20000 + 2 * index, **options)
    for party in call.caller, call.callee:
        party.ssrc += 2 * index
    return call


def list_frames():
    calls = [make_call(f"call{index}", index) for index in range(PAGE_SIZE + 2)]
    split = make_call("split", 100, caller_host=SPLIT_PEER)
    split.packets = [(time, packet.replace(f"IP4 {SPLIT_PEER}".encode(), f"IP4 {MEDIA_HOST}".encode()))
                     for time, packet in split.packets]
    split.caller.host = MEDIA_HOST
    calls += [split, make_call("reused", 101, caller_host="198.18.0.90")]
    calls += [make_call("held", 102, caller_host="198.18.0.90")]
    for call in calls:
        call.caller.send_rtp(0, 1)
        call.callee.send_rtp(0, 1)
    return sorted((frame for call in calls for frame in call.list_frames()), key=lambda frame: frame.time)


@pytest.fixture(scope="module")
def cluster():
    with capture_frames(list_frames()) as cluster:
        yield cluster


@pytest.fixture
def url(cluster):
    return cluster.description["urls"][0]


@pytest.fixture
def sealed_cluster(cluster):
    for call_id in "split", f"call{PAGE_SIZE + 1}":
        cluster.run_client("fetch", call_id, "--wait", "-o", "/dev/null")
    return cluster


def wait_for_file(browser, directory, pattern):
    [path] = WebDriverWait(browser, 30, 0.05).until(
        lambda _: [path for path in directory.glob(pattern) if path.stat().st_size])
    return path


def get_box(browser, element):
    return browser.execute_script("return arguments[0].getBoundingClientRect().toJSON()", element)


def test_provisional_page_fills_in_and_ends_as_the_sealed_page(cluster, browser, url):
    call = make_call("new", 110, duration=None, caller_host="198.18.0.90")
    browser.sign_in(url, cluster.token)
    browser.wait_for_element("h1", "Search calls")
    replace_fetch(browser, "/messages", """async (response) => window.isStored ? response :
      new Response(JSON.stringify({participants: [], messages: []}), response)""")
    call.caller.send_rtp(0, 1)
    send_frames(cluster, call.list_frames())
    browser.get(f"{url}/#/provisional/new")
    browser.wait_for_element(".empty", "No signaling is stored yet")
    browser.execute_script("window.isStored = true")
    browser.wait_for_element(".ladder-row", "200 OK").click()
    browser.wait_for_element("[name=peer]").send_keys(PEER)
    call.packets.clear()
    call.caller.send_sip(0, "BYE sip:b@example.com SIP/2.0", "9 BYE")
    call.callee.send_sip(0.01, "SIP/2.0 200 OK", "9 BYE")
    send_frames(cluster, call.list_frames())
    browser.wait_for_element(".ladder-row", "BYE")
    assert "CSeq: 1 INVITE" in browser.wait_for_element(".message", "SIP/2.0 200 OK").text
    cluster.run_client("fetch", "new", "--wait", "-o", "/dev/null")
    browser.wait_for_element("button", "Play audio")
    browser.wait_for_element("button", "Delete call")
    assert "/#/calls/" in browser.current_url
    assert browser.switch_to.active_element.get_property("value") == PEER
    browser.select_elements(".ladder-row")[0].click()
    text = browser.wait_for_element("main").text
    browser.refresh()
    browser.wait_for_element(".ladder-row")
    assert browser.wait_for_element("main").text == text


@pytest.mark.parametrize("signs_in_again", [False, True])
def test_sign_out_applies_to_a_tab_that_shows_another_site(sealed_cluster, browser, url, signs_in_again):
    open_sealed_call(sealed_cluster, browser, "call0")
    browser.get(sealed_cluster.description["urls"][1] + "/healthz")
    first_tab = browser.current_window_handle
    browser.switch_to.new_window("tab")
    browser.sign_in(url, sealed_cluster.token)
    browser.wait_for_element("#sign-out", "Sign out").click()
    browser.wait_for_element("h1", "Sign in")
    if signs_in_again:
        browser.sign_in(url, sealed_cluster.token)
        browser.wait_for_element("h1", "Search calls")
        browser.close()
    browser.switch_to.window(first_tab)
    browser.back()
    browser.wait_for_element("h1", "Sign in")
    stored_text = browser.execute_script("return JSON.stringify([sessionStorage, localStorage])")
    assert sealed_cluster.token not in stored_text
    browser.switch_to.new_window("tab")
    browser.get(url)
    browser.wait_for_element("h1", "Sign in")


@pytest.mark.parametrize("action", ["back", "download"])
def test_page_does_not_outlive_a_revoked_token(sealed_cluster, browser, url, action):
    token = sealed_cluster.run_client("token", "create", action, "--scope", "media").stdout.strip()
    browser.sign_in(f"{url}/#/search?peer={PEER}", token)
    browser.wait_for_element("button", "Show older calls").click()
    row = browser.wait_for_element(f".calls tbody tr:nth-child({PAGE_SIZE + 1})")
    assert "2025550101" not in browser.execute_script("return JSON.stringify(history.state)")
    row.click()
    browser.wait_for_element(".ladder-row")
    sealed_cluster.run_client("token", "revoke", action)
    if action == "back":
        browser.back()
    else:
        browser.wait_for_element("button", "Download pcapng").click()
    browser.wait_for_element("h1", "Sign in")


def test_export_keeps_its_privacy_choices(sealed_cluster, browser, url, tmp_path):
    def list_choices():
        browser.wait_for_element("main[aria-busy=false] .calls")
        return [element.is_selected() for element in browser.select_elements(".export-form input")]

    browser.sign_in(f"{url}/#/search?peer={PEER}", sealed_cluster.token)
    for name in "peer_only", "no_payload":
        browser.wait_for_element(f"[name={name}]").click()
    browser.wait_for_element("button", "Show older calls").click()
    row = browser.wait_for_element(f".calls tbody tr:nth-child({PAGE_SIZE + 1})")
    assert list_choices() == [True, True]
    row.click()
    browser.wait_for_element(".facts")
    browser.back()
    assert list_choices() == [True, True]
    browser.wait_for_element("button", "Download as one archive").click()
    with tarfile.open(wait_for_file(browser, tmp_path, "*.tar")) as archive:
        assert len(archive.getnames()) == PAGE_SIZE + 2
        for member in archive:
            content = archive.extractfile(member).read()
            assert b"gw1" not in content and b"payloads are omitted" in content
    assert browser.select_elements(".notices .notice") == []
    browser.wait_for_element("nav a", "Search").click()
    browser.wait_for_element(".export-form", "Only the packets of the peer")
    assert list_choices() == [True, True]
    browser.wait_for_element("button", "Download as one archive").click()
    browser.wait_for_element("[role=alert]", "Search for a peer")


@pytest.mark.parametrize("peer, message", [("", "Enter the address"), (" ", "Enter the address"),
                                           ("198.18.9.9", "has no packet from or to")])
def test_partial_file_needs_a_peer_and_shows_its_error(sealed_cluster, browser, tmp_path, peer, message):
    browser.set_window_size(1400, 600)
    open_sealed_call(sealed_cluster, browser, "call0")
    browser.wait_for_element("[name=peer]").send_keys(peer)
    browser.wait_for_element("button", "Download partial file").click()
    box = get_box(browser, browser.wait_for_element("[role=alert]", message))
    assert 0 <= box["top"] and box["bottom"] <= browser.execute_script("return innerHeight") + 1
    assert list(tmp_path.iterdir()) == []


def test_empty_peer_is_refused_by_the_commands_and_the_api(sealed_cluster, tmp_path):
    sealed_cluster.run_client("fetch", "call0", "--peer", "", "-o", tmp_path, exit_codes=[2])
    sealed_cluster.run_client("search", "--peer", " ", "--peer-only", "--output-directory", tmp_path,
                              exit_codes=[2])
    assert list(tmp_path.iterdir()) == []
    assert sealed_cluster.get_resource("index1", "/v1/calls/call0/pcapng?peer=").status == 400


def test_address_names_the_call_that_it_showed(sealed_cluster, browser):
    open_sealed_call(sealed_cluster, browser, "reused")
    link = browser.current_url
    first_id = json.loads(sealed_cluster.run_client("show", "reused", "--json").stdout)["id"]
    send_frames(sealed_cluster, make_call("reused", 111, caller_host="198.18.0.90").list_frames())
    sealed_cluster.run_client("delete", first_id)
    browser.get("about:blank")
    browser.get(link)
    browser.wait_for_element("h1", "This call was deleted")
    assert "outage" not in browser.wait_for_element("main").text.lower()
    assert "was deleted" in sealed_cluster.run_client("show", first_id, exit_codes=[4]).stderr


def test_page_deletes_a_kept_call_only_on_request(sealed_cluster, browser, url):
    def confirm_deletion():
        browser.wait_for_element("button", "Delete call").click()
        browser.switch_to.alert.accept()

    open_sealed_call(sealed_cluster, browser, "held")
    first_tab = browser.current_window_handle
    browser.switch_to.new_window("tab")
    browser.get(f"{url}/#/calls/held")
    browser.wait_for_element("button", "Keep call").click()
    browser.wait_for_element("header .badge", "kept")
    browser.get(f"{url}/#/search?peer=198.18.0.90")
    browser.wait_for_element(".calls .badge", "kept")
    browser.switch_to.window(first_tab)
    confirm_deletion()
    browser.wait_for_element("[role=alert]", "is kept, and was not deleted")
    browser.wait_for_element("[name=include_kept]").click()
    confirm_deletion()
    browser.wait_for_element("h1", "This call was deleted")


def test_search_link_from_another_zone_keeps_its_day(sealed_cluster, browser, url):
    # These zones never have the same date.
    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Pacific/Pago_Pago"})
    start = json.loads(sealed_cluster.run_client("show", "split", "--json").stdout)["start"]
    day = browser.execute_script(
        "return new Date(arguments[0]).toLocaleDateString('sv', {timeZone: 'Pacific/Kiritimati'})", start)
    browser.sign_in(f"{url}/#/search?on={day}&time_zone=Pacific/Kiritimati", sealed_cluster.token)
    browser.wait_for_element("[name=peer]").send_keys(SPLIT_PEER + "\n")
    wait_for_script(browser, f"location.hash.includes('{SPLIT_PEER}')")
    browser.wait_for_element("footer", "The day is that of Pacific/Kiritimati")
    browser.wait_for_element(".calls tbody tr", SPLIT_PEER)


@pytest.mark.parametrize(
    "number", ["+44 020 7946 0000", "Tel. 020 79460000", "+44 20 7946 0000 x204", "+442079460000 (mobile)"])
def test_search_finds_a_number_as_users_paste_it(sealed_cluster, browser, url, number):
    browser.sign_in(f"{url}/#/search", sealed_cluster.token)
    browser.wait_for_element("[name=peer]").send_keys(SPLIT_PEER)
    browser.wait_for_element("[name=to]").send_keys(number + "\n")
    wait_for_script(browser, "location.hash.includes('to=')")
    browser.wait_for_element(".calls tbody tr", SPLIT_PEER)


def test_export_with_scope_signaling_says_that_media_is_missing(sealed_cluster, browser, url, tmp_path):
    token = sealed_cluster.run_client("token", "create", "support", "--scope", "signaling").stdout.strip()
    browser.sign_in(f"{url}/#/search?peer={SPLIT_PEER}", token)
    browser.wait_for_element("[name=peer_only]").click()
    browser.wait_for_element("button", "Download as one archive").click()
    browser.wait_for_element(".notices .notice", "The media is missing, because your token has scope")
    with tarfile.open(wait_for_file(browser, tmp_path, "calls.tar")) as archive:
        assert archive.getnames()[0].endswith("-signaling.partial.pcapng")


def test_file_of_a_peer_names_the_media_address_that_it_lacks(sealed_cluster, browser, url, tmp_path):
    browser.sign_in(f"{url}/#/search?peer={SPLIT_PEER}", sealed_cluster.token)
    browser.wait_for_element("[name=peer_only]").click()
    browser.wait_for_element("button", "Download as one archive").click()
    browser.wait_for_element(".notices .notice", f"Media is missing: it is from or to {MEDIA_HOST}.")
    browser.wait_for_element(".calls tbody tr").click()
    browser.wait_for_element(".export-form [name=peer]").send_keys(SPLIT_PEER + "\n")
    browser.wait_for_element(".notices .notice", MEDIA_HOST)
    path = tmp_path / "dump"
    assert MEDIA_HOST in sealed_cluster.run_client("fetch", "split", "--peer", SPLIT_PEER, "-o", path).stderr
    assert len(list(read_pcapng(path))) == 5
    result = sealed_cluster.run_client("fetch", "split", "--peer", f"{SPLIT_PEER}/31", "-o", path)
    assert "missing" not in result.stderr and len(list(read_pcapng(path))) == 105


def test_export_retries_a_request_and_lists_the_missing_calls(sealed_cluster, browser, url, tmp_path):
    browser.sign_in(f"{url}/#/search?peer={PEER}", sealed_cluster.token)
    browser.wait_for_element(".calls")
    transient_id, failing_id = [
        link.get_attribute("href").split("/")[-1] for link in browser.select_elements(".calls a")[:2]]
    replace_fetch(browser, transient_id,
                  "(response) => window.hasFailed ? response : Promise.reject(hasFailed = true)")
    replace_fetch(browser, failing_id, "(response) => window.isRepaired ? response : Promise.reject()")
    browser.wait_for_element("button", "Download as one archive").click()
    path = wait_for_file(browser, tmp_path, f"calls-{PAGE_SIZE - 1}-of-{PAGE_SIZE}.tar")
    with tarfile.open(path) as archive:
        assert f"{transient_id}.pcapng" in archive.getnames()
        assert archive.extractfile("missing-calls.txt").read().decode() == failing_id + "\n"
    browser.execute_script("window.isRepaired = true")
    browser.wait_for_element("button", "Retry the missing calls").click()
    with tarfile.open(wait_for_file(browser, tmp_path, "calls-retried.tar")) as archive:
        assert archive.getnames() == [f"{failing_id}.pcapng"]


def test_retry_of_an_export_obeys_the_present_privacy_choices(sealed_cluster, browser, url, tmp_path):
    browser.sign_in(f"{url}/#/search?peer={SPLIT_PEER}", sealed_cluster.token)
    browser.wait_for_element(".calls")
    replace_fetch(browser, "/pcapng", """(response) =>
        window.isRepaired ? (window.dumpUrl = response.url, response) : Promise.reject()""")
    browser.wait_for_element("button", "Download as one archive").click()
    retry_button = browser.wait_for_element("button", "Retry the missing calls")
    browser.execute_script("window.isRepaired = true")
    for name in "peer_only", "no_payload":
        browser.wait_for_element(f"[name={name}]").click()
    retry_button.click()
    with tarfile.open(wait_for_file(browser, tmp_path, "calls-retried.tar")) as archive:
        assert b"gw1" not in archive.extractfile(archive.getnames()[0]).read()
    assert f"no_payload=true&peer={SPLIT_PEER}" in browser.execute_script("return dumpUrl")


def test_later_play_wins(sealed_cluster, browser):
    open_sealed_call(sealed_cluster, browser, "call0")
    delay_responses(browser, "/wav?hop=1")
    first, second = browser.select_elements("tr button")
    first.click()
    wait_for_script(browser, "!!window.releaseResponse")
    second.click()
    browser.wait_for_element(".player", "Hop 2")
    browser.execute_script("releaseResponse()")
    WebDriverWait(browser, 30, 0.05).until(lambda _: first.is_enabled())
    assert "Hop 2" in browser.wait_for_element(".player").text


def test_player_and_digits_leave_room_on_a_phone(sealed_cluster, browser):
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": True})
    open_sealed_call(sealed_cluster, browser, "call0")
    event = {"time": "2027-01-08T10:00:05Z", "direction": "caller_to_callee", "digit": "7", "duration_ms": 20}
    body = json.dumps({"events": [event] * 60})
    replace_fetch(browser, "/dtmf", f"(response) => new Response('{body}', response)")
    browser.wait_for_element("button", "Play audio").click()
    assert get_box(browser, browser.wait_for_element("audio"))["width"] > 250
    browser.wait_for_element("button", "List DTMF").click()
    digits = browser.wait_for_element(".action-output", "20 ms")
    assert get_box(browser, digits)["height"] < 400
    browser.execute_script("scrollTo(0, document.body.scrollHeight)")
    assert get_box(browser, digits)["bottom"] < 0
    assert browser.execute_script("return document.documentElement.scrollWidth") == 360


def test_all_times_are_local(sealed_cluster, browser):
    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Tokyo"})
    open_sealed_call(sealed_cluster, browser, "call0")
    start = browser.wait_for_element(".facts dd").text
    assert start[:13] in browser.wait_for_element(".message .muted", "Asia/Tokyo").text
    browser.wait_for_element("[name=call_id]").send_keys("absent\n")
    assert "Z" not in browser.wait_for_element(".notice", "retained since").text
