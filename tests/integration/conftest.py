import os

import pytest

pytest.register_assert_rewrite("assertions", "fault_support", "voice_stack")


def pytest_runtest_setup(item):
    if item.get_closest_marker("live") and os.geteuid() != 0:
        pytest.skip("a local cluster needs root")
