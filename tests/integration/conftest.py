import os

import pytest
from browser import Browser

from tools.harness.namespaces import enter_namespace

pytest.register_assert_rewrite("assertions", "fault_support", "voice_stack")


def pytest_runtest_setup(item):
    if item.get_closest_marker("live") and os.geteuid() != 0:
        pytest.skip("a local cluster needs root")


@pytest.fixture
def browser(cluster, tmp_path):
    # Chromium aborts its requests with ERR_NETWORK_CHANGED if an address of its network namespace changes.
    # Each concurrent cluster adds one to the namespace of pytest, while those of a hub are constant.
    with enter_namespace(cluster.description["hub_namespace"]), Browser(tmp_path) as browser:
        yield browser
        assert [
            entry for entry in browser.get_log("browser") if entry["source"] in ("javascript", "security")
        ] == []
