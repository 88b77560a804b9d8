"""A request in a forgotten dialog, and then a new call with its Call-ID and From tag."""

from dataclasses import replace

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture, format_sdp


def send_message(dialog, time, method, status=0, port=0, **options):
    """Sends a message through a proxy that controls the relay. A `port` other than 0 adds SDP."""
    is_reversed = options.get("is_callee_transaction", False)
    is_from_callee = bool(status) != is_reversed
    hops = [dialog, replace(dialog, caller=SERVER, callee=CALLEE)]
    hops[1].branch = f"{dialog.branch}.proxy"
    first_hop, second_hop = hops[::-1] if is_from_callee else hops
    media = (CALLEE if is_from_callee else CALLER, port) if port else None
    relay_media = (RELAY, port + 20000 + 2 * is_from_callee) if port else None
    first_hop.send_message(time, method, status, media, **options)
    tags = [dialog.from_tag, dialog.to_tag][:: -1 if is_reversed else 1]
    command = {"call-id": dialog.call_id, "from-tag": tags[0]}
    command |= {"to-tag": tags[1]} if status or options else {}
    if media:
        command |= {"command": "answer" if status else "offer", "sdp": format_sdp(media)}
    elif (method, status) == ("BYE", 0) or (method == "INVITE" and status >= 300):
        command["command"] = "delete"
    if "command" in command:
        dialog.capture.send_ng(dialog.call, time + 0.001, command, relay_media)
    second_hop.send_message(time + 0.003, method, status, relay_media, **options)


def send_call(dialog, start, port):
    send_message(dialog, start, "INVITE", port=port)
    send_message(dialog, start + 0.5, "INVITE", 200, port)
    send_message(dialog, start + 0.52, "ACK")
    path = (CALLER, port), (RELAY, port + 20002), (RELAY, port + 20000), (CALLEE, port)
    dialog.capture.send_audio(dialog.call, start + 0.6, start + 2, *path)
    send_message(dialog, start + 2.1, "BYE", number=2)
    send_message(dialog, start + 2.12, "BYE", 200, number=2)


@pytest.mark.parametrize("is_from_callee", [False, True])
@pytest.mark.parametrize("status", [0, 200, 481])
@pytest.mark.parametrize("method", ["BYE", "INVITE", "UPDATE"])
def test_call_after_a_late_request_has_its_own_dump(tmp_path, method, status, is_from_callee):
    capture = LabelledCapture()
    first = Dialog(capture, "first", CALLER, SERVER)
    send_call(first, 0, 10000)
    # `split` has written the first dump by then, so the late transaction is a dump with gaps.
    late = replace(first, call="late")
    options = {"number": 3, "is_callee_transaction": is_from_callee}
    port = 10000 if method == "INVITE" else 0
    send_message(late, 70, method, 0, port, **options)
    if status:
        send_message(late, 70.02, method, status, port if status == 200 else 0, **options)
    if status and method == "INVITE":
        send_message(late, 70.04, "ACK", **options)
    send_call(replace(first, call="second", to_tag="", to_number="442079460001"), 75, 10100)
    capture.assert_dumps(tmp_path, allow_gaps=True)
