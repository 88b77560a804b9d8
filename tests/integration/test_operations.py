"""Performs the procedures of docs/operator in order, on one hand-started cluster that captures calls."""

import contextlib
import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from manual import get_code_blocks
from voice_stack.direct_calls import DirectCalls
from voice_stack.hosts import create_host

from tools.harness.processes import BUILD_DIRECTORY, CALLCAP, REPOSITORY_ROOT, run_command, wait_until

pytestmark = pytest.mark.live

ETCD_MEMBERS = ["etcd1", "etcd2", "etcd3"]
ADDRESSES = {name: f"198.18.0.{index + 1}"
             for index, name in enumerate(
                 [*ETCD_MEMBERS, "index1", "index2", "index3", "index4", "gateway", "joined"])}
ISSUE_COMMAND, ETCD_COMMAND = get_code_blocks("A cluster")


class Deployment:
    def __init__(self, stack, directory):
        self.host = create_host(stack, directory / "gateway")
        self.host.run_ip_commands("link add lan up address 02:00:00:00:00:01 type bridge")
        # etcd compares a peer's source address with its certificate, so each member needs its own host.
        self.etcd_hosts = {name: create_host(stack, directory / name) for name in ETCD_MEMBERS}
        for name, address in ADDRESSES.items():
            if name in ETCD_MEMBERS:
                self.etcd_hosts[name].join_bridge(self.host, "lan", address)
            else:
                self.host.run_ip_commands(f"address add {address}/24 dev lan")
        self.bpf_directory = self.host.mount_bpf_filesystem()
        self.calls = DirectCalls(self.host)
        self.credentials = directory / "credentials"
        self.processes = {}
        run_command(CALLCAP, "init", self.credentials)
        for name in *ETCD_MEMBERS, "index1", "index2", "index3", "gateway":
            self.issue_certificate(name)
            self.start_process(name)
        self.wait_until_healthy()

    def issue_certificate(self, name, *options):
        roles = "sniffer,store,api" if name == "gateway" else "index,store,api"
        command = ISSUE_COMMAND.replace("/root/callcap-credentials", str(self.credentials))
        run_command("env", "-C", self.host.directory, f"PATH={BUILD_DIRECTORY}", f"NAME={name}",
                    f"ROLES={'sniffer' if name in ETCD_MEMBERS else roles}",
                    f"IP={ADDRESSES[name]}", "/bin/sh", "-c", " ".join([command.strip(), *options]))

    def start_process(self, name, roles=("index,store",)):
        address = ADDRESSES[name]
        if name == "gateway":
            roles = ["sniffer,store", "--interface", "eth0", "--bpf-directory", self.bpf_directory]
        command = [f"NAME={name}", f"IP={address}", "sh", "-c", "exec " + ETCD_COMMAND]
        if name not in ETCD_MEMBERS:
            command = [CALLCAP, "node", "--name", name, "--roles", *roles, "--credentials", ".",
                       "--data-directory", "data", "--failure-domain", name,
                       "--etcd", ",".join(f"https://{ADDRESSES[member]}:2379" for member in ETCD_MEMBERS),
                       "--listen", f"{address}:7100", "--http-listen", f"{address}:7443"]
        host = self.etcd_hosts.get(name, self.host)
        self.processes[name] = host.start_command(name, "env", "-C", self.host.directory / name, *command)

    def stop_process(self, name, deletes_data=False):
        process = self.processes.pop(name)
        if name in ETCD_MEMBERS:
            process.kill()
            process.wait()
        else:
            process.terminate()
            assert process.wait(timeout=60) == 0
        if deletes_data:
            shutil.rmtree(self.host.directory / name / "data")

    def get_resource(self, name, path, *curl_options):
        """Returns the body of a successful response, or None."""
        directory, port = self.host.directory / name, 2379 if name in ETCD_MEMBERS else 7443
        result = self.host.run_command(
            "curl", "--fail", "--noproxy", "*", "--max-time", 10, "--oauth2-bearer", self.get_admin_token(),
            "--cacert", directory / "ca.pem", "--cert", directory / "cert.pem", *curl_options,
            "--key", directory / "key.pem", f"https://{ADDRESSES[name]}:{port}{path}", exit_codes=range(100))
        return None if result.returncode else result.stdout

    def get_admin_token(self):
        return (self.credentials / "admin.token").read_text().strip()

    def run_client(self, *arguments, token=None, **options):
        return self.host.run_command(CALLCAP, *arguments, **options, environment={
            "CALLCAP_URL": ",".join(f"https://{ADDRESSES[f'index{number}']}:7443" for number in (1, 2, 3)),
            "CALLCAP_CA_FILE": f"{self.credentials}/ca.pem",
            "CALLCAP_FINAL_SEAL": "1",
            "CALLCAP_TOKEN": token or self.get_admin_token()})

    def wait_until_ready(self, name):
        path = "/health" if name in ETCD_MEMBERS else "/readyz"
        wait_until(lambda: self.get_resource(name, path) is not None, f"{name} is ready")

    def wait_until_healthy(self):
        for name in self.processes:
            self.wait_until_ready(name)
        try:
            wait_until(lambda: json.loads(self.run_client("status", "--json").stdout)["is_healthy"],
                       "the cluster is healthy")
        finally:
            print(self.run_client("status").stdout)

    def reissue_certificates(self, names):
        self.calls.start_call(talk_ms=8000)
        for name in list(names):
            self.issue_certificate(name)
            self.stop_process(name)
            self.start_process(name)
            self.wait_until_ready(name)
        self.wait_until_healthy()


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        yield Deployment(stack, tmp_path_factory.mktemp("operations"))


def test_monitoring_uses_existing_metrics(deployment, tmp_path):
    metrics = set()
    for name in "gateway", "index1":
        text = deployment.get_resource(name, "/metrics")
        # The statistics have samples only after calls, and test_statistics.py queries those.
        metrics.update(re.findall(r"^# TYPE (callcap_(?:peer|node)_(?!info\b)\w+)", text, re.MULTILINE))
        metrics.update(re.findall(r"^callcap_\w+", text, re.MULTILINE))
        (tmp_path / name).write_text(text)
        run_command("sh", "-c", f"promtool check metrics < {tmp_path / name}")
    directory = REPOSITORY_ROOT / "packaging/monitoring"
    for name in "alerts.yml", "dashboard.json":
        used_metrics = set(re.findall(r"callcap_\w+", (directory / name).read_text()))
        assert used_metrics and used_metrics - metrics == set()

    rules = [{"record": f"panel{panel['id']}", "expr": target["expr"].replace("$__rate_interval", "1m")}
             for panel in json.loads((directory / "dashboard.json").read_text())["panels"]
             for target in panel["targets"]]
    (tmp_path / "panels.yml").write_text(json.dumps({"groups": [{"name": "panels", "rules": rules}]}))
    run_command("promtool", "check", "rules", tmp_path / "panels.yml")


def test_every_alert_has_a_rule_and_a_procedure(deployment):
    kinds = set(re.findall(r'callcap_alert\{kind="(\w+)"\}', deployment.get_resource("gateway", "/metrics")))
    rules = (REPOSITORY_ROOT / "packaging/monitoring/alerts.yml").read_text()
    rule_kinds = re.findall(r"kind: (\w+)", rules)
    sections = re.findall(r"(?m)^### (\w+)$", (REPOSITORY_ROOT / "docs/operator/alerts.md").read_text())
    assert len(rule_kinds) == rules.count("- alert:")
    assert set(re.findall(r'kind="(\w+)"', rules)) < kinds <= set(rule_kinds) == set(sections)


def test_prometheus_scrapes_nodes(deployment, tmp_path):
    token = deployment.run_client("token", "create", "prometheus", "--scope", "signaling").stdout
    (tmp_path / "callcap.token").write_text(token)
    (tmp_path / "prometheus.yml").write_text(get_code_blocks("Monitoring")[0])
    shutil.copy(deployment.credentials / "ca.pem", tmp_path)
    shutil.copy(REPOSITORY_ROOT / "packaging/monitoring/alerts.yml", tmp_path)
    deployment.host.start_command("prometheus", "prometheus", f"--config.file={tmp_path}/prometheus.yml",
                                  f"--storage.tsdb.path={tmp_path}/data")
    query = ("promtool", "query", "instant", "http://127.0.0.1:9090", "sum(callcap_ready)")
    wait_until(lambda: "=> 2 " in deployment.host.run_command(*query, exit_codes=(0, 1)).stdout,
               "Prometheus has scraped both nodes")


def test_node_joins_while_etcd_member_is_down(deployment):
    deployment.calls.start_call(talk_ms=8000)
    deployment.stop_process("etcd1")
    deployment.issue_certificate("index4")
    deployment.start_process("index4")
    deployment.wait_until_healthy()
    wait_until(lambda: "index4" in deployment.run_client("status").stdout, "status lists index4")
    deployment.start_process("etcd1")
    deployment.wait_until_ready("etcd1")


def test_machine_joins_with_a_token_and_renews_its_certificate(deployment, tmp_path):
    host, url = deployment.host, f"https://{ADDRESSES['index2']}:7443"
    address, credentials = ADDRESSES["joined"], tmp_path / "credentials"
    assert "--issuer" in deployment.run_client("join-token", "joined", exit_codes=(1,)).stderr
    deployment.issue_certificate("index2", "--issuer")
    token = deployment.run_client("join-token", "joined", "--roles", "store,api", "--address", address,
                                  "--url", url).stdout.strip()
    (tmp_path / "callcap.toml").write_text((REPOSITORY_ROOT / "packaging/callcap.toml").read_text())
    host.run_command(CALLCAP, "join", url, "--token", token, "--output-directory", tmp_path,
                     "--failure-domain", "joined")
    assert (tmp_path / "callcap.toml.old").stat().st_mode & 0o077 == 0
    refusal = host.run_command(CALLCAP, "join", url, "--token", token, "--output-directory",
                               tmp_path / "second", exit_codes=(1,))
    assert "already been used" in refusal.stderr

    short_certificate = run_command(
        "openssl", "req", "-x509", "-key", credentials / "key.pem", "-subj", "/CN=joined", "-days", 10,
        "-CA", credentials / "ca.pem", "-CAkey", deployment.credentials / "ca-key.pem").stdout
    (credentials / "cert.pem").write_text(short_certificate)
    deployment.processes["joined"] = host.start_command(
        "joined", CALLCAP, "node", "--config", tmp_path / "callcap.toml",
        "--data-directory", tmp_path / "data")
    wait_until(lambda: (credentials / "cert.pem").read_text() != short_certificate, "it is renewed")
    served = host.run_command("sh", "-c", f"openssl s_client -connect {address}:7443 < /dev/null").stdout
    assert (credentials / "cert.pem").read_text() in served
    wait_until(lambda: re.search(r"joined +store +ready", deployment.run_client("status").stdout),
               "it is ready")
    wait_until(lambda: "certificate_expiring" not in deployment.run_client("status").stdout, "its alert ends")
    deployment.run_client("decommission", "joined")
    wait_until(lambda: deployment.run_client("status", "--safe-to-stop", "joined",
                                             exit_codes=(0, 1)).returncode == 0, "it may stop")
    deployment.stop_process("joined")
    deployment.wait_until_healthy()


def test_rolling_restart_stops_one_index_replica_at_a_time(deployment):
    names = ["index1", "index2", "index3", "index4"]
    deployment.calls.start_call(talk_ms=8000)
    in_maintenance = set()

    def restart_node(name):
        deployment.run_client("maintenance", "start", name, "--wait")
        in_maintenance.add(name)
        deployment.stop_process(name)
        assert in_maintenance == {name}
        other = next(other for other in names if other != name)
        assert "no quorum" in deployment.run_client("status", "--safe-to-stop", other, exit_codes=(1,)).stdout
        wait_until(lambda: "down, maintenance until" in deployment.run_client("status").stdout, "it is down")
        assert f"{name}: no answer" not in deployment.run_client("status").stdout
        deployment.start_process(name)
        in_maintenance.remove(name)
        deployment.run_client("maintenance", "end", name, "--wait")

    with ThreadPoolExecutor() as executor:
        list(executor.map(restart_node, names[:3]))
    assert deployment.run_client("audit").stdout.count("end_maintenance") == 3
    deployment.wait_until_healthy()


def test_admin_token_rotation(deployment):
    old_token = deployment.get_admin_token()
    user_token = deployment.run_client("token", "create", "alice", "--scope", "media").stdout
    (deployment.credentials / "admin.token").unlink()
    run_command(CALLCAP, "init", deployment.credentials)
    deployment.reissue_certificates(name for name in deployment.processes if name not in ETCD_MEMBERS)
    assert "token" in deployment.run_client("status", token=old_token, exit_codes=(1,)).stderr
    deployment.run_client("status", token=user_token)


def test_authority_rotation(deployment, tmp_path):
    old, new = deployment.credentials, shutil.copytree(deployment.credentials, tmp_path / "new")
    (new / "ca.pem").unlink()
    run_command(CALLCAP, "init", new)
    old_certificate, new_certificate = (old / "ca.pem").read_text(), (new / "ca.pem").read_text()
    for deployment.credentials, trusted_certificates in (
            (old, old_certificate + new_certificate), (new, new_certificate + old_certificate),
            (new, new_certificate)):
        (deployment.credentials / "ca.pem").write_text(trusted_certificates)
        deployment.reissue_certificates(deployment.processes)
    (old / "ca.pem").write_text(old_certificate)
    result = deployment.run_client("status", "--ca-file", old / "ca.pem", exit_codes=(1,))
    assert "certificate" in result.stderr


def test_refusal_of_etcd_names_its_reason(deployment):
    def set_alarm(action):
        body = json.dumps({"action": action, "memberID": 1, "alarm": "NOSPACE"})
        # etcd refuses the admin token of callcap.
        assert deployment.get_resource("etcd1", "/v3/maintenance/alarm", "-H", "Authorization:", "-d", body)

    set_alarm("ACTIVATE")
    try:
        result = deployment.run_client("decommission", "index1", exit_codes=(1,))
    finally:
        set_alarm("DEACTIVATE")
    assert "database space exceeded" in result.stderr


def test_node_removal(deployment):
    deployment.run_client("decommission", "index1")
    deployment.wait_until_healthy()
    deployment.stop_process("index1", deletes_data=True)
    deployment.wait_until_healthy()


def test_node_on_the_address_of_a_dead_one_does_not_answer_for_it(deployment, monkeypatch):
    for name in "retired", "successor":
        monkeypatch.setitem(ADDRESSES, name, ADDRESSES["index1"])
        deployment.issue_certificate(name)
    deployment.start_process("retired", roles=["store"])
    wait_until(lambda: "retired" in deployment.get_resource("index2", "/v1/status"), "status lists the node")
    deployment.stop_process("retired")
    deployment.start_process("successor", roles=["store"])
    deployment.wait_until_ready("successor")
    assert 'names "successor", expected "retired" [node_down]' in deployment.run_client("status").stdout
    for name in "retired", "successor":
        deployment.run_client("decommission", name)
        deployment.wait_until_healthy()
    deployment.stop_process("successor")


def test_nodes_restore_emptied_etcd(deployment):
    deployment.calls.start_call(talk_ms=8000)
    for name in ETCD_MEMBERS:
        deployment.stop_process(name, deletes_data=True)
    wait_until(lambda: "etcd at" in deployment.run_client("status").stdout, "status reports the outage")
    assert "[etcd_unreachable]" in deployment.run_client("status").stdout
    deployment.stop_process("gateway")
    deployment.start_process("gateway")
    deployment.wait_until_ready("gateway")
    for name in ETCD_MEMBERS:
        deployment.start_process(name)
    deployment.wait_until_healthy()


def test_node_replacement(deployment):
    deployment.calls.start_call(talk_ms=3000)
    deployment.stop_process("index2", deletes_data=True)
    deployment.start_process("index2")
    deployment.wait_until_healthy()

    def get_node_states():
        status = json.loads(deployment.get_resource("index2", "/v1/status"))
        return {node["name"]: node["state"] for node in status["nodes"]}
    wait_until(lambda: get_node_states().get("index1") == "decommissioned", "index2 has read index1's entry")


def test_calls_are_exact_after_another_node_fails(deployment):
    deployment.calls.assert_dumps_match_tcpdump(deployment.run_client)
    deployment.stop_process("index3")
    deployment.calls.assert_dumps_match_tcpdump(deployment.run_client)
