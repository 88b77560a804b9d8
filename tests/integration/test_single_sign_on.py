"""Single sign-on against Glewlwyd, in a browser and through `callcap login`."""

import contextlib
import hashlib
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest
from identity_provider import CLIENT_ID, CLIENT_SECRET, PASSWORD, IdentityProvider

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import CALLCAP, run_command, wait_until

pytestmark = pytest.mark.live
USERS = {
    "alice": ["staff", "voice", "cn=admins,dc=example"],
    "bob": ["staff", "voice"],
    "carol": ["staff"],
    "dave": ["voice"],
    "frank": ["voice"],
}
SHORT_SESSION_SECONDS = 5


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Sessions from index2 are short, and index3 expects another issuer."""
    with start_cluster(add_service_nodes({"nodes": []})) as cluster, contextlib.ExitStack() as stack:
        description = cluster.description
        cluster.provider = provider = IdentityProvider(
            stack,
            description["hub_namespace"],
            description["etcd"]["management_address"],
            Path(description["ca_file"]).parent,
            tmp_path_factory.mktemp("sso") / "provider",
        )
        provider.add_client([f"{url}/" for url in description["urls"]])
        for name, groups in USERS.items():
            provider.add_user(name, groups)
        options = {
            "oidc-issuer": provider.issuer,
            "oidc-client-id": CLIENT_ID,
            "oidc-client-secret": CLIENT_SECRET,
            "oidc-ca-file": description["ca_file"],
            "oidc-group": ["voice=media", "cn=admins,dc=example=admin"],
        }
        for name, changes in [
            ("index1", {}),
            ("index2", {"oidc-session-duration": f"{SHORT_SESSION_SECONDS}s"}),
            ("index3", {"oidc-issuer": provider.issuer + "/"}),
        ]:
            lines = [f"{key} = {json.dumps(value)}\n" for key, value in (options | changes).items()]
            (cluster.directory / "node.toml").write_text("".join(lines))
            cluster.kill_node(name, signal.SIGTERM)
            cluster.start_node(name)
        yield cluster


def start_sign_in(browser, url):
    browser.get(url)
    browser.wait_for_element("button", "single sign-on").click()


def sign_in(browser, url, user):
    start_sign_in(browser, url)
    browser.wait_for_element("#username").send_keys(user)
    browser.wait_for_element("#password").send_keys(PASSWORD + "\n")
    browser.wait_for_element("button", "Continue").click()


def get_page_token(browser):
    return browser.execute_script("return sessionStorage.getItem('callcap.token')")


def list_audit_entries(cluster):
    entries = json.loads(cluster.run_client("audit", "--json").stdout)["entries"]
    return [(entry["user"], entry["action"]) for entry in entries]


def test_highest_group_gives_the_scope_and_the_audit_log_names_the_person(cluster, browser):
    sign_in(browser, f"{cluster.nodes['index1'].url}/#/policy", "alice")
    browser.wait_for_element("button", "Add rule")
    assert "code=" not in browser.current_url
    assert {("oidc:alice@example.com", "login"), ("oidc:alice@example.com", "list_rules")} <= set(
        list_audit_entries(cluster)
    )
    cluster.run_client("token", "revoke", "oidc:alice@example.com")
    assert cluster.get_resource("index3", "/v1/identity", get_page_token(browser)).status == 401


def approve_login(cluster, token):
    secret = os.urandom(16).hex()
    path = "/v1/login/commands/" + hashlib.sha256(secret.encode()).hexdigest()
    run_command("curl", "--fail", "--noproxy", "*", "--cacert", cluster.description["ca_file"], "-X", "POST",
                "-H", f"Authorization: Bearer {token}", cluster.nodes["index1"].url + path)
    return secret


def test_sign_out_ends_all_sessions_of_the_person(cluster, browser):
    sign_in(browser, cluster.nodes["index1"].url, "frank")
    browser.wait_for_element("h1", "Search calls")
    tokens = [get_page_token(browser), approve_login(cluster, get_page_token(browser))]

    def list_statuses():
        return [cluster.get_resource("index3", "/v1/identity", token).status for token in tokens]

    assert list_statuses() == [200, 200]
    browser.wait_for_element("#sign-out").click()
    wait_until(lambda: list_statuses() == [401, 401], "both sessions have ended", 10)
    assert ("oidc:frank@example.com", "logout") in list_audit_entries(cluster)


def test_person_with_the_address_of_another_has_a_name_of_their_own(cluster, browser):
    names = []
    for user in "grace", "heidi":
        cluster.provider.add_user(user, ["voice"], email="shared@example.com")
        sign_in(browser, cluster.nodes["index1"].url, user)
        browser.wait_for_element("h1", "Search calls")
        identity = cluster.get_resource("index1", "/v1/identity", get_page_token(browser))
        names.append(json.loads(identity.body)["name"])
        browser.wait_for_element("#sign-out").click()
        browser.execute_cdp_cmd("Network.clearBrowserCookies", {})
    assert names[0] == "oidc:shared@example.com" and names[1].startswith(names[0] + "#")


def test_user_without_a_group_is_refused(cluster, browser):
    sign_in(browser, cluster.nodes["index1"].url, "carol")
    browser.wait_for_element("[role=alert]", "in no group")
    assert get_page_token(browser) is None and (
        "oidc:carol@example.com",
        "login_refused",
    ) in list_audit_entries(cluster)


def test_wrong_state_code_or_issuer_is_refused(cluster, browser):
    url = cluster.nodes["index1"].url
    for changes, message in [("state=other", "state is not that"), ("state={state}", "identity provider")]:
        start_sign_in(browser, url)
        browser.wait_for_element("#username")
        state = re.search(r"state%3D([\w-]+)", browser.current_url)[1]
        browser.get(f"{url}/?code=unknown&{changes.format(state=state)}")
        browser.wait_for_element("[role=alert]", message)
        assert get_page_token(browser) is None
    start_sign_in(browser, cluster.nodes["index3"].url)
    browser.wait_for_element("[role=alert]", "but --oidc-issuer is")


def test_sessions_and_tokens_expire(cluster, browser):
    token = cluster.run_client(
        "token", "create", "brief", "--scope", "media", "--validity", "3s"
    ).stdout.strip()
    assert cluster.get_resource("index1", "/v1/identity", token).status == 200
    sign_in(browser, cluster.nodes["index2"].url, "dave")
    browser.wait_for_element("h1", "Search calls")
    session = get_page_token(browser)
    time.sleep(SHORT_SESSION_SECONDS)
    assert [cluster.get_resource("index1", "/v1/identity", secret).status for secret in (token, session)] == [
        401,
        401,
    ]
    browser.refresh()
    browser.wait_for_element("h1", "Sign in")


def test_command_line_signs_in_and_outlasts_the_provider_and_a_node(cluster, browser, tmp_path):
    environment = {**cluster.client_environment, "CALLCAP_TOKEN": "", "XDG_CONFIG_HOME": str(tmp_path)}
    assert "callcap login" in run_command(CALLCAP, "search", environment=environment, exit_codes=[2]).stderr
    with subprocess.Popen(
        [CALLCAP, "login"], env=os.environ | environment, stdout=subprocess.PIPE, text=True
    ) as login:
        try:
            code = login.stdout.readline().split()[-1].rstrip(":")
            fragment = login.stdout.readline().strip().partition("#")[2]
            sign_in(browser, f"{cluster.nodes['index1'].url}/#{fragment}", "bob")
            browser.wait_for_element("strong", code)
            browser.wait_for_element("button", "Approve").click()
            assert "Signed in as oidc:bob@example.com with scope media" in login.communicate(timeout=30)[0]
        finally:
            login.kill()
    assert (tmp_path / "callcap/session").stat().st_mode & 0o777 == 0o600

    cluster.provider.process.kill()
    cluster.kill_node("index2")
    run_command(CALLCAP, "search", environment=environment)
    assert (
        "needs scope admin" in run_command(CALLCAP, "audit", environment=environment, exit_codes=[1]).stderr
    )
    assert ("oidc:bob@example.com", "search") in list_audit_entries(cluster)
    # Another server does not get the token.
    run_command(CALLCAP, "search", "--url", cluster.etcd.url, environment=environment, exit_codes=[2])
    browser.wait_for_element("#sign-out").click()
    browser.wait_for_element("button", "single sign-on").click()
    browser.wait_for_element("[role=alert]", "the identity provider failed")
