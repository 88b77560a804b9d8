"""Rules, holds and erasures act only on what they name, by command and on the page."""

import json
import time

import pytest
from selenium.webdriver import ActionChains
from test_subscriber_actions import get_manifest, has_audio, list_holds, send_calls

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live

LOS_ANGELES, ANTWERP = "+132355501", "+32355501"
PREVIEWED, HELD = "+14155550131", "+14155550132"
CALLERS = {
    "los_angeles": LOS_ANGELES + "00",
    "antwerp": ANTWERP + "00",
    "either": "3235550100",
    "local": "5550100",
    "with_country_code": "13235550100",
    "antwerp_held": ANTWERP + "01",
    "antwerp_recorded": ANTWERP + "02",
    "los_angeles_muted": LOS_ANGELES + "02",
    "listed": PREVIEWED,
    "listed_as_spared": PREVIEWED,
    "held": HELD,
}


@pytest.fixture(scope="module")
def cluster():
    gateway = {"name": "gw1", "roles": ["sniffer"],
               "interfaces": [{"name": "core", "addresses": ["198.18.0.2"]}]}
    with start_cluster(add_service_nodes({"nodes": [gateway]}, store_count=1)) as cluster:
        result = cluster.run_client("rule", "add", "--number", "+1 323 555 0102", "--record", "headers")
        time.sleep(5)
        send_calls(cluster, CALLERS)
        for call_id in CALLERS:
            cluster.run_client("fetch", call_id, "--wait", "-o", "/dev/null")
        cluster.rule_output = result.stderr
        yield cluster


@pytest.fixture
def page(cluster, browser):
    browser.sign_in(f"{cluster.description['urls'][0]}/#/policy", cluster.token)
    browser.wait_for_element(".holds")
    return browser


def list_erased_calls(cluster, *call_ids):
    return [call_id for call_id in call_ids if get_manifest(cluster, call_id)["state"] == "not_found"]


def list_audit_subjects(cluster):
    entries = json.loads(cluster.run_client("audit", "--json", "--limit", 1000).stdout)["entries"]
    return [entry["subject"] for entry in entries]


def count_rules(cluster):
    return len(json.loads(cluster.get_resource("index1", "/v1/rules").body)["rules"])


def preview_erasure(page, number):
    page.wait_for_element("[name=number]").send_keys(number)
    page.wait_for_element("button", "List calls to erase").click()


def test_rule_drops_no_audio_of_another_country(cluster):
    assert has_audio(cluster, "antwerp_recorded") and not has_audio(cluster, "los_angeles_muted")
    assert LOS_ANGELES + "02" in cluster.rule_output
    result = cluster.run_client("rule", "add", "--number", "323 555 0102", exit_codes=[1, 2])
    assert "is ambiguous" in result.stderr


def test_erasure_takes_no_call_that_may_be_of_another_subscriber(cluster):
    cluster.run_client("search", "--number", CALLERS["antwerp"])
    output = cluster.run_client("delete", "--number", "+1 323 555 0100", "--yes").stdout
    assert list_erased_calls(cluster, *list(CALLERS)[:5]) == ["los_angeles", "with_country_code"]
    assert f"Number: {CALLERS['los_angeles']}" in output
    for call_id in "either", "local":
        assert get_manifest(cluster, call_id)["id"] in output.splitlines()[-1]
    assert any(CALLERS["antwerp"] in subject for subject in list_audit_subjects(cluster))


def test_hold_and_release_take_no_call_of_another_country(cluster):
    cluster.run_client("keep", "--number", LOS_ANGELES + "01")
    assert not get_manifest(cluster, "antwerp_held")["is_kept"]
    cluster.run_client("keep", "--number", LOS_ANGELES + "01", "--release")
    cluster.run_client("keep", "--number", ANTWERP + "01")
    result = cluster.run_client("keep", "--number", LOS_ANGELES + "01", "--release", exit_codes=range(5))
    assert "has no hold" in result.stderr and get_manifest(cluster, "antwerp_held")["is_kept"]
    cluster.run_client("keep", "--number", "32 3 555 0101", "--release")


def test_hold_on_a_national_number_is_not_narrowed_to_the_only_stored_country(cluster):
    assert "Number: 3235550101\n" in cluster.run_client("keep", "--number", "(323) 555-0101").stdout
    assert "3235550101" in [hold["number"] for hold in list_holds(cluster)["holds"]]
    result = cluster.run_client("keep", "--number", LOS_ANGELES + "01", "--release", exit_codes=[2])
    assert "as it is listed: 3235550101" in result.stderr


def test_mistyped_number_is_refused_and_a_word_leaves_the_audit_log_alone(cluster, page):
    cluster.run_client("search", "--from", HELD)
    cluster.run_client("token", "create", "support", "--scope", "admin")
    subjects = list_audit_subjects(cluster)
    preview_erasure(page, "+1 415 555 O132")
    page.wait_for_element("[role=alert]", "has a letter among its digits")
    for command in ["delete", "--yes"], ["keep"], ["rule", "add"]:
        cluster.run_client(*command, "--number", HELD[:-1], exit_codes=[1, 2])
    for number in "admin", HELD[1:-1]:
        cluster.run_client("delete", "--number", number, "--yes")
    assert set(subjects) <= set(list_audit_subjects(cluster))


def test_erasure_takes_only_the_calls_of_its_preview(cluster, page):
    cluster.run_client("keep", "listed_as_spared")
    preview_erasure(page, PREVIEWED)
    button = page.wait_for_element("button", f"Erase 1 calls of {PREVIEWED}")
    cluster.run_client("keep", "listed_as_spared", "--release")
    send_calls(cluster, {"unlisted": PREVIEWED}, 100)
    wait_until(lambda: "unlisted" in cluster.run_client("search", "--number", PREVIEWED, "--json").stdout,
               "the sniffer has published the call")
    button.click()
    page.switch_to.alert.accept()
    page.wait_for_element("[role=status]", "1 calls are erased; 1 kept calls are spared")
    page.wait_for_element("[role=status]", "1 calls that were not listed are spared")
    wait_until(lambda: not list_holds(cluster)["erasures"], "the erasure has finished")
    assert list_erased_calls(cluster, "listed", "listed_as_spared", "unlisted") == ["listed"]


def test_preview_names_its_kept_calls_and_ends_when_that_choice_changes(cluster, page):
    cluster.run_client("keep", "--number", HELD)
    page.wait_for_element("[name=include_kept]").click()
    preview_erasure(page, HELD)
    page.wait_for_element(".subscriber-output td .badge", "kept")
    page.wait_for_element("button", "Erase 1 calls").click()
    assert "1 of them are kept" in page.switch_to.alert.text
    page.switch_to.alert.dismiss()
    page.wait_for_element("button", "List calls to erase").click()
    page.wait_for_element("button", "Erase 1 calls")
    page.wait_for_element("[name=include_kept]").click()
    assert not page.select_elements(".subscriber-output button")
    assert get_manifest(cluster, "held")["state"] == "sealed"


@pytest.mark.parametrize("pause_seconds", [0.1, 0.25])
def test_double_click_adds_or_removes_one_rule(cluster, page, pause_seconds):
    def click_twice(label):
        button = page.wait_for_element("button", label)
        ActionChains(page, duration=0).click(button).pause(pause_seconds).click().perform()
        page.wait_for_element("[role=status]", "is added" if label == "Add rule" else "is removed")
        time.sleep(1)

    for index in range(4):
        cluster.run_client("rule", "add", "--number", f"+1202555017{index}", "--record", "signaling")
    rule_count = count_rules(cluster)
    page.wait_for_element("[name=value]").send_keys("+12025550179")
    click_twice("Add rule")
    assert count_rules(cluster) == rule_count + 1
    click_twice("Remove")
    assert count_rules(cluster) == rule_count
