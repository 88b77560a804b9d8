"""Nodes whose settings conflict with the cluster, and an etcd with old or no writes."""

import contextlib
import json
import os
import re
import shutil
import struct

import pytest
from voice_stack.hosts import create_host

from tools.harness.processes import CALLCAP, REPOSITORY_ROOT, run_command, wait_until

pytestmark = pytest.mark.live

INDEX_NODES = ["index1", "index2", "index3"]
ADDRESSES = {name: f"198.18.0.{index + 1}"
             for index, name in enumerate(["etcd", *INDEX_NODES, "relay", "spare"])}
ETCD_URL = f"https://{ADDRESSES['etcd']}:2379"


class Machines:
    """Processes with an address and a directory each, which start and stop in any order."""

    def __init__(self, stack, directory):
        self.host = create_host(stack, directory / "machines")
        self.host.run_ip_commands("link add lan up type bridge", "link add voice up type bridge",
                                  *(f"address add {address}/24 dev lan" for address in ADDRESSES.values()))
        self.sniffer_options = {"roles": "sniffer", "interface": "voice",
                                "bpf_directory": self.host.mount_bpf_filesystem()}
        self.credentials = directory / "credentials"
        self.processes = {}
        run_command(CALLCAP, "init", self.credentials)
        for machine in ADDRESSES:
            self.issue_certificate(machine)
        self.start_etcd()
        for machine in INDEX_NODES:
            self.start_node(machine, roles="index,store")
        for machine in INDEX_NODES:
            self.wait_until_ready(machine)

    def get_data_directory(self, machine):
        return self.host.directory / machine / "data"

    def issue_certificate(self, machine, name=None, credentials=None, roles="sniffer,store,index,api"):
        run_command(CALLCAP, "issue-certificate", "--credentials", credentials or self.credentials,
                    "--name", name or machine, "--roles", roles, "--address", ADDRESSES[machine],
                    "--output-directory", self.host.directory / machine)

    def start_process(self, machine, *command):
        self.processes[machine] = self.host.start_command(machine, "env", "-C", machine, *command)

    def start_etcd(self):
        self.start_process("etcd", "etcd", "--data-dir", "data", "--listen-client-urls", ETCD_URL,
                           "--advertise-client-urls", ETCD_URL, "--cert-file", "cert.pem",
                           "--key-file", "key.pem", "--trusted-ca-file", "ca.pem")

    def start_node(self, machine, **options):
        options = {"name": machine, "roles": "store", "credentials": ".", "data_directory": "data",
                   "failure_domain": machine, "etcd": ETCD_URL, "listen": f"{ADDRESSES[machine]}:7100",
                   "http_listen": f"{ADDRESSES[machine]}:7443"} | options
        self.start_process(machine, CALLCAP, "node",
                           *(f"--{key.replace('_', '-')}={value}" for key, value in options.items()))

    def start_ready_node(self, machine, **options):
        self.start_node(machine, **options)
        self.wait_until_ready(machine)

    def stop_process(self, machine):
        self.processes[machine].kill()
        self.processes[machine].wait()

    def read_refusal(self, machine):
        """Waits until the node has failed, and returns its last message."""
        wait_until(lambda: self.processes[machine].poll() is not None, f"{machine} has exited", 60)
        assert self.processes[machine].returncode in (1, 2)
        return self.host.read_log(machine).splitlines()[-1]

    def send_request(self, machine, url, *curl_options):
        directory = self.host.directory / machine
        return self.host.run_command(
            "curl", "--fail", "--noproxy", "*", "--max-time", 10, "--cacert", directory / "ca.pem",
            "--cert", directory / "cert.pem", "--key", directory / "key.pem", "--output", "/dev/null",
            "--write-out", "%{http_code}", *curl_options, url, exit_codes=range(100)).stdout

    def get_readiness(self, machine):
        return self.send_request(machine, f"https://{ADDRESSES[machine]}:7443/readyz")

    def wait_until_ready(self, machine):
        wait_until(lambda: self.get_readiness(machine) == "200", f"{machine} is ready")

    def run_client(self, *arguments, machine="index1", **options):
        return self.host.run_command(CALLCAP, *arguments, **options, environment={
            "CALLCAP_URL": f"https://{ADDRESSES[machine]}:7443",
            "CALLCAP_FINAL_SEAL": "1",
            "CALLCAP_CA_FILE": f"{self.credentials}/ca.pem",
            "CALLCAP_TOKEN": (self.credentials / "admin.token").read_text().strip()})

    def get_status(self, machine="index1"):
        return json.loads(self.run_client("status", "--json", machine=machine).stdout)

    def get_node_status(self, name, machine="index1"):
        return next((node for node in self.get_status(machine)["nodes"] if node["name"] == name), None)

    def list_alerts(self, kind):
        return [f"{alert['node']}: {alert['message']}" for alert in self.get_status()["alerts"]
                if alert["kind"] == kind]


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Machines(stack, tmp_path)


def test_node_with_another_cluster_key_is_refused(machines, tmp_path):
    other_credentials = shutil.copytree(machines.credentials, tmp_path / "other")
    (other_credentials / "cluster.key").unlink()
    assert "cluster.key" in run_command(CALLCAP, "init", other_credentials, exit_codes=(1,)).stderr
    (other_credentials / "cluster.key").write_text("another key")
    machines.issue_certificate("relay", credentials=other_credentials)
    machines.start_node("relay")
    assert "cluster.key" in machines.read_refusal("relay")
    assert machines.get_node_status("relay") is None
    machines.issue_certificate("relay")
    machines.start_ready_node("relay")


def test_longest_retention_applies_until_all_nodes_agree(machines):
    def get_retention_days():
        return machines.get_status("index1")["storage"]["retention_days"]

    for machine in INDEX_NODES:
        assert get_retention_days() == 30
        machines.stop_process(machine)
        machines.start_ready_node(machine, roles="index,store", retention="1d")
        if machine == "index1":
            assert machines.list_alerts("retention_mismatch") == [
                "index1: --retention is 1 days, but all nodes use the 30 days of index2"]
    wait_until(lambda: get_retention_days() == 1 and not machines.list_alerts("retention_mismatch"),
               "the shorter retention applies")


def test_replaced_machine_is_refused(machines):
    machines.start_ready_node("relay")
    machines.issue_certificate("spare", name="relay")
    wait_until(lambda: machines.get_node_status("relay"), "relay is registered")
    machines.start_node("spare", name="relay")
    assert f"is running at {ADDRESSES['relay']}" in machines.read_refusal("spare")

    machines.stop_process("relay")
    machines.start_ready_node("spare", name="relay")
    wait_until(lambda: machines.get_node_status("relay")["failure_domain"] == "spare", "relay is replaced")
    machines.start_node("relay")
    assert f"{ADDRESSES['spare']}:7100 has replaced" in machines.read_refusal("relay")
    assert machines.get_node_status("relay")["failure_domain"] == "spare"
    machines.stop_process("etcd")
    machines.start_node("relay")
    assert "has replaced" in machines.read_refusal("relay")

    machines.start_etcd()
    machines.stop_process("spare")
    (machines.get_data_directory("relay") / "cluster/state").unlink()
    machines.start_ready_node("relay")


def test_node_can_move_to_another_address_with_its_data(machines):
    machines.start_ready_node("relay")
    wait_until(lambda: machines.get_node_status("relay"), "relay is registered")
    machines.stop_process("relay")
    machines.get_data_directory("relay").rename(machines.get_data_directory("spare"))
    machines.issue_certificate("spare", name="relay")
    machines.start_ready_node("spare", name="relay")
    wait_until(lambda: machines.get_node_status("relay")["state"] == "ready", "relay is reachable")


def test_decommission_outlasts_the_data_directory_and_a_restore_of_etcd(machines, tmp_path):
    machines.start_ready_node("relay")
    wait_until(lambda: machines.get_node_status("relay"), "relay is registered")
    machines.stop_process("etcd")
    backup = shutil.copytree(machines.get_data_directory("etcd"), tmp_path / "backup")
    machines.start_etcd()
    wait_until(lambda: machines.run_client("decommission", "relay", exit_codes=(0, 1)).returncode == 0,
               "relay is decommissioned")
    for machine in "relay", "etcd":
        machines.stop_process(machine)
        shutil.rmtree(machines.get_data_directory(machine))
    backup.rename(machines.get_data_directory("etcd"))
    machines.start_etcd()
    machines.start_ready_node("spare")
    wait_until(lambda: machines.get_node_status("spare"), "index1 has read the restored etcd")
    assert machines.get_node_status("relay")["state"] == "decommissioned"
    wait_until(lambda: machines.get_node_status("relay", "spare")["state"] == "decommissioned",
               "etcd has the decommission again")
    machines.start_node("relay")
    assert "--name relay is decommissioned" in machines.read_refusal("relay")


def test_write_that_etcd_refuses_is_reported(machines):
    def set_alarm(action):
        body = json.dumps({"action": action, "memberID": 1, "alarm": "NOSPACE"})
        assert machines.send_request("etcd", f"{ETCD_URL}/v3/maintenance/alarm", "--data", body) == "200"

    machines.start_ready_node("relay", **machines.sniffer_options)
    wait_until(lambda: machines.get_node_status("relay"), "relay is registered")
    set_alarm("ACTIVATE")
    machines.host.run_ip_commands("address add 198.18.9.1/24 dev voice")
    wait_until(lambda: any(alert.startswith("relay:") and "space exceeded" in alert
                           for alert in machines.list_alerts("etcd_unreachable")), "relay reports etcd")
    set_alarm("DEACTIVATE")
    wait_until(lambda: not machines.list_alerts("etcd_unreachable"), "the alert has ended")


def test_unusable_options_are_refused(machines):
    machines.start_node("relay", failure_domain=os.fsdecode(b"Z\xfcrich"))
    assert "--failure-domain" in machines.read_refusal("relay")
    machines.start_ready_node("relay", listen="127.0.0.1:7100")
    wait_until(lambda: machines.get_node_status("relay"), "relay is registered")
    machines.stop_process("relay")
    machines.start_node("spare", listen="127.0.0.1:7100")
    assert "--listen 127.0.0.1:7100 is also that of node relay" in machines.read_refusal("spare")


def test_node_that_no_peer_trusts_is_not_ready(machines, tmp_path):
    machines.start_ready_node("relay")
    machines.stop_process("relay")
    new_credentials = shutil.copytree(machines.credentials, tmp_path / "new")
    (new_credentials / "ca.pem").unlink()
    run_command(CALLCAP, "init", new_credentials)
    machines.issue_certificate("relay", credentials=new_credentials)
    machines.start_node("relay")
    wait_until(lambda: machines.get_readiness("relay") != "000", "relay serves its API")
    assert machines.get_readiness("relay") == "503"


def test_nodes_reach_etcd_after_the_manuals_ca_replacement(machines, tmp_path):
    manual = (REPOSITORY_ROOT / "docs/operator/maintenance.md").read_text()
    instructions = re.findall(r"(?m)^\d\. (.*)", manual.split("For a new CA")[1])
    old, new = machines.credentials, shutil.copytree(machines.credentials, tmp_path / "new")
    (new / "ca.pem").unlink()
    run_command(CALLCAP, "init", new)
    old_certificate, new_certificate = (old / "ca.pem").read_text(), (new / "ca.pem").read_text()
    passes = [(old, old_certificate + new_certificate), (new, new_certificate + old_certificate),
              (new, new_certificate)]
    for instruction, (machines.credentials, trusted_certificates) in zip(instructions, passes, strict=True):
        (machines.credentials / "ca.pem").write_text(trusted_certificates)
        for machine in "etcd", *INDEX_NODES:
            machines.issue_certificate(machine)
        if re.search("restart .*each etcd member", instruction):
            machines.stop_process("etcd")
            machines.start_etcd()
        for machine in INDEX_NODES if re.search("restart .*each node", instruction) else []:
            machines.stop_process(machine)
            machines.start_ready_node(machine, roles="index,store")
        wait_until(lambda: machines.send_request("index1", f"{ETCD_URL}/health") == "200",
                   "etcd accepts the certificate of index1", 30)
    machines.issue_certificate("relay")
    machines.start_ready_node("relay")
    wait_until(lambda: not machines.list_alerts("etcd_unreachable"), "all nodes reach etcd")


def test_former_sniffer_has_no_lag(machines):
    machines.start_ready_node("relay", **machines.sniffer_options)
    wait_until(lambda: (machines.get_node_status("relay") or {}).get("covered_until"), "relay has coverage")
    machines.stop_process("relay")
    machines.start_ready_node("relay")
    wait_until(lambda: machines.get_node_status("relay")["roles"] == ["store"], "relay has one role")
    assert machines.get_node_status("relay")["lag_seconds"] is None


def test_standalone_node_keeps_its_identity(machines):
    def start_standalone_node(name):
        machines.start_process("relay", CALLCAP, "node", "--standalone", "--name", name, "--credentials", ".",
                               "--roles", "index,store", "--data-directory", "data",
                               "--listen", "127.0.0.1:7100", "--http-listen", f"{ADDRESSES['relay']}:7443")

    start_standalone_node("relay")
    machines.wait_until_ready("relay")
    result = machines.run_client("decommission", "relay", machine="relay", exit_codes=(1, 2))
    assert "standalone" in result.stderr
    machines.stop_process("relay")
    identity_file = machines.get_data_directory("relay") / "cluster/identity"
    original = identity_file.read_bytes()
    for content, expected in ((original[:-1] + b"?", "belongs to node 'relay'"),
                              (struct.pack("<I", 2) + original[4:], "unknown format version 2")):
        identity_file.write_bytes(content)
        start_standalone_node("other")
        assert expected in machines.read_refusal("relay")
        assert identity_file.read_bytes() == content


def test_node_on_an_empty_disk_starts_without_etcd(machines):
    machines.start_ready_node("relay", **machines.sniffer_options)
    for machine in INDEX_NODES:
        wait_until(lambda: machines.get_node_status("relay", machine), f"{machine} knows the relay")
    machines.stop_process("etcd")
    machines.stop_process("relay")
    shutil.rmtree(machines.get_data_directory("relay"))
    machines.start_ready_node("relay", **machines.sniffer_options)


def test_surviving_node_follows_a_new_index_and_reveals_the_loss_of_the_previous_one(machines):
    def look_up_call():
        return machines.run_client("show", "unknown", machine="relay", exit_codes=range(10))

    # The fourth index node raises the epoch of the shard map, and is not in the new one.
    machines.start_ready_node("relay")
    machines.start_ready_node("spare", roles="index")
    wait_until(lambda: "epoch 3" in machines.host.read_log("index1"), "spare has shards")
    assert look_up_call().returncode == 4
    machines.stop_process("relay")
    for machine in "etcd", "spare", *INDEX_NODES:
        machines.stop_process(machine)
        shutil.rmtree(machines.get_data_directory(machine))
    machines.start_etcd()
    for machine in INDEX_NODES:
        machines.start_node(machine, roles="index,store")
    for machine in INDEX_NODES:
        machines.wait_until_ready(machine)
    machines.start_ready_node("relay")
    wait_until(lambda: "may have lost calls" in look_up_call().stderr, "relay reports the loss")


@pytest.mark.parametrize("roles", ["store", "index"])
def test_sniffer_certificate_registers_no_other_role(machines, roles):
    machines.issue_certificate("spare", roles="sniffer")
    machines.start_node("spare", roles=roles)
    assert f"issue-certificate --roles {roles},api" in machines.read_refusal("spare")
