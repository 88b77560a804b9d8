"""Calls whose signaling is divided between two owners of a floating address."""

import pytest
from test_simulation import run_passing_seeds


@pytest.mark.parametrize("name, seed", [
    ("address_returns_to_paused_gateway", 23473),
    ("standby_proxy_sees_the_bye", 21567),
    ("proxy_address_returns_during_hold", 20624),
    ("standby_proxy_sees_only_the_answer", 21108),
    ("standby_proxy_sees_only_ringing", 23153),
])
def test_invariants_hold_under_fixed_plan(name, seed):
    run_passing_seeds([seed], f"tests/simulation/plans/{name}.json")
