"""Concurrent calls whose RTP differs only in its SSRC, as that of a load generator does."""

import struct

import pytest
from labelled_capture import CALLER, RELAY, SERVER, Dialog, LabelledCapture
from synthetic_call import PACKET_SECONDS


@pytest.mark.parametrize("hosts", [(CALLER, SERVER), (RELAY, SERVER)])
@pytest.mark.parametrize("has_constant_payload", [False, True])
@pytest.mark.parametrize("reply_delay", [0.001, 0.01])
def test_calls_with_equal_payloads_are_exact(tmp_path, hosts, has_constant_payload, reply_delay):
    capture = LabelledCapture()
    for number in range(5):
        call, media = f"call{number}", [(host, 4000 + 2 * number) for host in hosts]
        dialog = Dialog(capture, call, *hosts, from_number=f"1202555010{number}", to_number=f"200{number}")
        dialog.send_invite(number / 20, media[0])
        dialog.send_answer(number / 20 + 0.01, media[1])
        for index in range(200):
            payload = bytes((offset + index * (not has_constant_payload)) % 256 for offset in range(160))
            for direction, hop in enumerate((media, media[::-1])):
                header = struct.pack("!BBHII", 0x80, 0, index, 160 * index, 2 * number + direction + 1)
                time = 1 + index * PACKET_SECONDS + direction * reply_delay + number / 20000
                capture.send_udp(call, time, *hop, header + payload)
        dialog.send_bye(5 + number / 20)
    capture.assert_dumps(tmp_path)
