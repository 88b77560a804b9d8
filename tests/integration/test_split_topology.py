"""Runs `callcap split` with mistakes in topology.json."""

import shutil

import pytest
from test_real_stack import run_split
from test_split_cases import CASE_DIRECTORY

TOPOLOGY = '{"nodes": [{"name": "gw", "interfaces": [{"name": "eth0", "addresses": ["198.18.1.21"]}]}]}'


def split_with_topology(directory, topology):
    shutil.copytree(CASE_DIRECTORY / "body-joins-next-request/input", directory / "input", dirs_exist_ok=True)
    (directory / "input/topology.json").write_text(topology)
    return run_split(directory / "input", directory / "calls")


@pytest.mark.parametrize(("next_key", "setting", "expected_message"), [
    ('"addresses"', '"advertised-address": "198.19.0.1"',
     'interface "eth0" of node "gw" has the unknown key "advertised-address"; the keys are name, addresses, '
     "advertised_address, mac"),
    ('"interfaces"', '"advertised_address": "198.19.0.1"',
     'node "gw" has the unknown key "advertised_address"'),
    ('"nodes"', '"site": "north"', 'the topology has the unknown key "site"'),
    ('"addresses"', '"addresses": ["198.18.1.22"]', 'an object has the key "addresses" twice'),
])
def test_key_without_effect_is_an_error(next_key, setting, expected_message, tmp_path):
    result = split_with_topology(tmp_path, TOPOLOGY.replace(next_key, f"{setting}, {next_key}"))
    assert result.returncode == 1 and expected_message in result.stderr.decode()


def test_keys_of_a_local_cluster_are_accepted(tmp_path):
    settings = '"role": "gateway", "roles": ["sniffer"], "options": [], "autostart": true, "interfaces"'
    result = split_with_topology(tmp_path, TOPOLOGY.replace('"interfaces"', settings))
    assert result.returncode == 0 and b"ignored" not in result.stderr


@pytest.mark.parametrize("file_name", ["gw/eth1.pcap.gz", "relay/eth0.pcapng"])
def test_unlisted_capture_file_gives_a_warning(file_name, tmp_path):
    path = tmp_path / "input" / file_name
    path.parent.mkdir(parents=True)
    path.touch()
    result = split_with_topology(tmp_path, TOPOLOGY)
    assert f"{path} is ignored, because topology.json lacks its interface" in result.stderr.decode()
