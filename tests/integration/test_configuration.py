"""Checks that a bad option or configuration file gives a message with the value and the fix."""

import re
import shutil

import pytest

from tools.harness.processes import CALLCAP, REPOSITORY_ROOT, run_command

PACKAGED_CONFIG = (REPOSITORY_ROOT / "packaging/callcap.toml").read_text()
VALID_CONFIG = PACKAGED_CONFIG.replace("/etc/callcap/credentials", "node").replace("eth0", "lo")


@pytest.fixture(autouse=True)
def create_credentials(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_command(CALLCAP, "init", "cluster")
    run_command(CALLCAP, "issue-certificate", "--credentials", "cluster", "--name", "standalone",
                "--address", "127.0.0.1", "--output-directory", "node")


def check_config(text, *options, exit_code):
    with open("node.toml", "w", encoding="utf-8", newline="") as file:
        file.write(text)
    result = run_command(CALLCAP, "check-config", "node.toml", *options, exit_codes=(exit_code,))
    return result.stdout + result.stderr


def replace_setting(line):
    return line + "\n" + re.sub(rf"^{line.split()[0]} .*", "", VALID_CONFIG, flags=re.MULTILINE)


@pytest.mark.parametrize("text", [
    pytest.param(VALID_CONFIG, id="packaged"),
    pytest.param('tls-key-log = ["/run/a b", "/run/c"]\ntls-key-server = ["a=198.18.7.1:7108"]\n'
                 + VALID_CONFIG,
                 id="tls-keys"),
    pytest.param("\ufeff" + VALID_CONFIG.replace("\n", "\r\n"), id="bom-crlf"),
    pytest.param(VALID_CONFIG.replace("data-directory", "data_directory"), id="underscore"),
    pytest.param(re.sub(r"# (?!etcd)([a-z-]+ = )", r"\1", VALID_CONFIG), id="examples-uncommented"),
])
def test_valid_config_is_accepted(text):
    assert "node standalone is valid" in check_config(text, exit_code=0)


def test_command_line_overrides_config():
    assert "node relay7 is valid" in check_config(VALID_CONFIG, "--name", "relay7", exit_code=0)


@pytest.mark.parametrize("line, expected_message", [
    ('interfaces = ["lo"]', "node.toml:1: interfaces: unknown option; `callcap check-config --help`"),
    ('data_directory = "other"', "the option is also set with another spelling"),
    ("retention = 30d", 'node.toml:1: "retention = 30d" is not TOML, which has the form key = "value"'),
    ("retention = 30", "'30' is not a duration from 60s to 36500d, with one of the units"),
    ('batch-interval = "1h"', "'1h' is not a duration from 1ms to 1s"),
    ("disk-budget = 64", "'64' is not a size of at least 64KiB, such as 512MiB"),
    ('media-ring-size = "100MB"', "media_ring_size is 100000000, but must be a power of two"),
    ('cpu-budget = "3,5"', "'3,5' is not a positive number such as 3.5"),
    ("cpu-budget = 0.0", "'0.0' is not a positive number"),
    ("cpu-budget = nan", "'nan' is not a positive number"),
    ("max-concurrent-calls = -5", "'-5' is not a positive integer"),
    ('name = "relay 7"', '"relay 7" must have 1 to 63 letters'),
    ('roles = "sniffer,storage"', "'storage'; the roles are sniffer, store and index"),
    ("standalone = false", "set exactly one of --etcd and --standalone"),
    ("listen = 7100", "--listen '7100' must have the form IP:PORT"),
    ('http-listen = "127.0.0.1:7100"', "'127.0.0.1:7100' needs another port than --listen"),
    ('metrics-listen = "127.0.0.1:7100"', "--metrics-listen '127.0.0.1:7100' needs another port"),
    ("metrics_listen = 7443", "--metrics-listen '7443' must have the form IP:PORT"),
    ('hep-listen = "198.18.7.7:9060"', "198.18.7.7, which is not the address of a captured interface"),
    ('interface = "absent0"', "interface 'absent0' does not exist; `ip link`"),
    ('advertised-address = "198.19.0.7"', "'198.19.0.7' must have the form PUBLIC_IP=LOCAL_IP"),
    ('parent-header = "X-Parent:"', "'X-Parent:' is not a header name such as"),
    ('data-directory = "node.toml"', "--data-directory 'node.toml' is not a directory"),
    ('credentials = "cluster"', "directory of `callcap issue-certificate`: cannot read cluster/key.pem"),
])
def test_invalid_setting_is_explained(line, expected_message):
    assert expected_message in check_config(replace_setting(line), exit_code=1)


@pytest.mark.parametrize("option, expected_message", [
    ("--retention=30", "--retention: '30' is not a duration"),
    ("--interfaces=lo", "not expected: --interfaces=lo"),
])
def test_invalid_option_is_explained(option, expected_message):
    assert expected_message in check_config(VALID_CONFIG, option, exit_code=2)


@pytest.mark.parametrize("options, expected_message", [
    (["--payload-retention=31d"], "--payload-retention of 2678400 s exceeds --retention of 2592000 s"),
    (["--rtp-header-retention=31d"], "--rtp-header-retention of 2678400 s exceeds --retention"),
    (["--payload-retention=2h", "--rtp-header-retention=1h"], "exceeds --rtp-header-retention of 3600 s"),
])
def test_media_retentions_must_be_in_order(options, expected_message):
    assert expected_message in check_config(VALID_CONFIG, *options, exit_code=1)


def test_advertised_address_without_local_address_gives_warning():
    output = check_config(replace_setting('advertised-address = "198.19.0.7=198.18.7.7"'), exit_code=0)
    assert "no effect until a captured interface has the address 198.18.7.7" in output


def test_certificate_of_another_authority_is_rejected():
    run_command(CALLCAP, "init", "other")
    shutil.copy("other/ca.pem", "node")
    assert "node/cert.pem fails verification with node/ca.pem" in check_config(VALID_CONFIG, exit_code=1)


@pytest.mark.live
def test_invalid_topology_names_the_node(tmp_path):
    (tmp_path / "topology.json").write_bytes(
        b'\xef\xbb\xbf{"nodes": [{"name": "gw7", "roles": "index"}]}\r\n')
    result = run_command(CALLCAP, "cluster", "up", "--directory", "local", "--topology", "topology.json",
                         exit_codes=(1,))
    assert "gw7" in result.stderr and "must be array" in result.stderr


@pytest.mark.live
def test_unknown_topology_key_is_an_error(tmp_path):
    (tmp_path / "topology.json").write_text('{"nodes": [{"name": "gw7", "auto_start": false}]}')
    result = run_command(CALLCAP, "cluster", "up", "--directory", "local", "--topology", "topology.json",
                         exit_codes=(1,))
    assert 'node "gw7" has the unknown key "auto_start"' in result.stderr


def test_every_node_option_is_documented():
    options = set(re.findall(r"^ +--([a-z-]+)", run_command(CALLCAP, "node", "--help").stdout, re.MULTILINE))
    page = (REPOSITORY_ROOT / "docs/operator/configuration.md").read_text()
    documented = set(re.findall(r"`(?:--)?([a-z-]+)`", page))
    assert "roles" in options and options - documented == set()
