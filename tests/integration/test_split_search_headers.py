"""The headers that a leg keeps for search."""

import json

from capture_files import encode_pcap
from synthetic_call import SyntheticCall

from tools.harness.processes import CALLCAP, run_command


def test_leg_has_the_user_agents_and_only_the_indexed_headers(tmp_path):
    headers = "User-Agent: Phone 1.0\r\nx-account:  acme\r\n\t7\r\nX-Account: other\r\nX-Secret: 1\r\n"
    call = SyntheticCall(1, invite_headers=headers)
    call.callee.send_sip(-0.1, "SIP/2.0 180 Ringing\r\nServer: Gateway 2", "1 INVITE")
    call.callee.send_sip(1.02, "SIP/2.0 200 OK\r\nX-Account: last", "9 BYE")
    (tmp_path / "call.pcap").write_bytes(encode_pcap(call.list_frames()))
    run_command(CALLCAP, "split", tmp_path / "call.pcap", "--output-directory", tmp_path / "calls",
                "--indexed-header", "X-Account")
    [path] = (tmp_path / "calls").glob("*.json")
    [leg] = json.loads(path.read_text())["legs"]
    assert leg["user_agents"] == ["Phone 1.0", "Gateway 2"]
    assert leg["indexed_headers"] == ["x-account=acme 7", "x-account=other", "x-account=last"]
