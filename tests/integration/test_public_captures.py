"""Runs `callcap split` on third-party captures, and explains every difference from what tshark finds.

The captures cannot be redistributed. CALLCAP_PUBLIC_CAPTURES names their directory.
"""

import json
import os
import subprocess
from collections import Counter
from pathlib import Path

import pytest
from test_real_stack import read_pcap, read_pcapng, run_split

DIRECTORY = Path(os.environ.get("CALLCAP_PUBLIC_CAPTURES", "/nonexistent"))
if not (DIRECTORY / "expected.json").exists():
    pytest.skip("CALLCAP_PUBLIC_CAPTURES names no directory with expected.json", allow_module_level=True)
LABELS = json.loads((DIRECTORY / "expected.json").read_text())["files"]

# The number of frames in a file's dumps beyond those that tshark assigns to a call, by cause.
ADDITIONAL_FRAMES = {
    "alwishariff-vega.pcap": {"media before the first SDP": 759, "T.38 to the previous audio port": 292},
    "goffinet-private-test-sip-2.pcapng": {"first IP fragment": 1},
    "heplify-FAX-Call-t38-CA-TDM-SIP-FB-1.pcap": {"media that tshark assigns to H.248": 4109,
                                                  "responses to BYE with a wrong Call-ID": 2},
    "heplify-rtp_rtcp_sip_ipv4_udp.pcap": {"media on the far side of the relay, in no SDP": 1453,
                                           "MGCP call and its media": 14},
    "heplify-sip_sctp.pcap": {"first SCTP fragment": 1},
    "heplify-sip_tcp_websocket.pcap": {"TCP segments that complete no message": 4},
    "open5gs-volte.pcapng": {"IP fragments and TCP segments that complete no message or are repeated": 18},
    "sipnab-Asterisk_ZFONE_XLITE.pcap": {"ZRTP and the media after it": 997},
    "sipnab-sip-rtp-g711.pcap.gz": {"datagrams from a media port to itself": 3},
    "sngrep-ipv6frag.pcap": {"first IP fragments": 2},
}

# The number of dumps, where it differs from the number of Call-IDs with an INVITE.
CALL_COUNTS = {
    "goffinet-sip-2phones-B2BUA-Asterisk.pcapng": (1, "direct media links the legs"),
    "heplify-erspan_sip_ipv4_udp.pcapng": (2, "the media address links two Call-IDs"),
    "heplify-rtp_rtcp_sip_ipv4_udp.pcap": (3, "the MGCP call shares no address with a SIP call"),
    "sipnab-asterisk-22-xcid.pcap": (3, "X-CID links the legs"),
    "sipnab-opensips-4.0-th-session-id.pcap": (3, "Session-ID links the legs"),
    "sngrep-aaa.pcap": (5, "a retry 51 s after its 407 is a new call"),
}
TSHARK_COUNTS = ["sip_message_count", "rtp_frame_count", "rtcp_frame_count", "t38_frame_count"]


@pytest.mark.parametrize("file_name", sorted(LABELS))
def test_calls_match_tshark(file_name, tmp_path):
    result = run_split(DIRECTORY / file_name, tmp_path)
    assert result.returncode == 0
    if file_name == "open5gs-volte.pcapng":
        [warning] = result.stderr.splitlines()
        assert b"dropped 627 packets" in warning
    else:
        assert result.stderr == b""
    subprocess.run(["editcap", "-F", "pcap", DIRECTORY / file_name, tmp_path / "input.pcap"], check=True)
    frames = [packet.frame for packet in read_pcap(tmp_path / "input.pcap")]
    dumps = [(json.loads(path.read_text()),
              Counter(packet.frame for packet in read_pcapng(path.with_suffix(".pcapng"))))
             for path in tmp_path.glob("*.json")]
    calls = LABELS[file_name]["calls"]

    assert len(dumps) == CALL_COUNTS.get(file_name, [len(calls)])[0]
    for call_id, call in calls.items():
        dumped = sum((content for manifest, content in dumps if call_id in manifest["call_ids"]), Counter())
        assert Counter(frames[number - 1] for number in call["sip_frames"]) <= dumped, call_id

    dumped = sum((content for _, content in dumps), Counter())
    assert dumped <= Counter(frames), "a frame was altered or is in two dumps"
    tshark_count = sum(call[key] for call in calls.values() for key in TSHARK_COUNTS)
    assert dumped.total() == tshark_count + sum(ADDITIONAL_FRAMES.get(file_name, {}).values())
    gap_reasons = {gap["reason"] for manifest, _ in dumps for gap in manifest["gaps"]}
    drop_reasons = {"capture_overflow"} if file_name == "open5gs-volte.pcapng" else set()
    assert gap_reasons - {"start_of_input", "end_of_input"} == drop_reasons
