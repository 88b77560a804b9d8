"""A B2BUA behind proxies, which keeps the Call-ID and From tag or has a Call-ID per leg."""

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture

PROXY = RELAY
OTHER_CALLEE = "198.19.0.4"
ACCESS_PATH = (CALLER, 4000), (SERVER, 20000)


def establish_leg(capture, hosts, call_id, start, answer_time, offer, answer, to_tag=""):
    """Returns the dialog of each hop between `hosts`."""
    hops = []
    headers = f"Contact: <sip:user@{hosts[0]}>\r\n" + ("" if call_id == "root" else "X-CID: root\r\n")
    to_tag = to_tag or capture.make_token()
    for index, (caller, callee) in enumerate(zip(hosts, hosts[1:])):
        hop = Dialog(capture, "call", caller, callee, call_id, "from-tag", to_tag, invite_headers=headers,
                     previous_hop=hops[-1] if hops else None)
        hop.send_invite(start + index / 500, offer)
        hop.send_message(answer_time - index / 500, "INVITE", 200, answer)
        hop.send_message(answer_time + 0.02 + index / 500, "ACK")
        hops.append(hop)
    return hops


def end_leg(hops, time, is_from_callee=False):
    for index, hop in enumerate(hops[::-1] if is_from_callee else hops):
        for delay, status in (index / 500, 0), (0.01 - index / 500, 200):
            hop.send_message(time + delay, "BYE", status, number=50, is_callee_transaction=is_from_callee)


@pytest.mark.parametrize("keeps_call_id", [False, True])
@pytest.mark.parametrize(("callee_hosts", "is_callee_first"), [
    pytest.param([CALLER], True, id="same_host"),
    pytest.param([PROXY, CALLEE], True, id="proxied_callee"),
    pytest.param([CALLEE], False, id="prompt_to_callee"),
])
def test_announcement_after_a_bye_has_no_finding(tmp_path, callee_hosts, is_callee_first, keeps_call_id):
    capture = LabelledCapture()
    core_path = (SERVER, 20002), (callee_hosts[-1], 6000)
    incoming = establish_leg(capture, [CALLER, SERVER], "root", 0, 1.06, *ACCESS_PATH)
    outgoing = establish_leg(capture, [SERVER, *callee_hosts], "root" if keeps_call_id else "first", 0.02, 1,
                             *core_path)
    capture.send_audio("call", 1.1, 13, *ACCESS_PATH, *core_path)
    capture.send_audio("call", 13, 23, *(ACCESS_PATH if is_callee_first else core_path))
    end_leg(incoming, 23 if is_callee_first else 13)
    end_leg(outgoing, 13 if is_callee_first else 23, is_from_callee=is_callee_first)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("keeps_call_id", [False, True])
@pytest.mark.parametrize("pause", [0, 60])
@pytest.mark.parametrize("is_caller_answered", [True, False])
def test_next_callee_through_the_callers_proxy_has_one_dump(tmp_path, keeps_call_id, pause,
                                                            is_caller_answered):
    capture = LabelledCapture()
    second_start = 4.4 + pause
    answer_time = 0.52 if is_caller_answered else second_start + 0.49
    incoming = establish_leg(capture, [CALLER, PROXY, SERVER], "root", 0, answer_time, *ACCESS_PATH)
    if not is_caller_answered:
        for index, hop in enumerate(incoming):
            hop.send_message(0.52 - index / 500, "INVITE", 183, ACCESS_PATH[1])
    for call_id, callee, start, port in (("first", CALLEE, 0.03, 20002),
                                         ("second", OTHER_CALLEE, second_start, 20004)):
        core_path = (SERVER, port), (callee, 6000)
        to_tag = incoming[0].to_tag if callee == CALLEE and is_caller_answered else ""
        outgoing = establish_leg(capture, [SERVER, PROXY, callee], "root" if keeps_call_id else call_id,
                                 start, start + 0.47, *core_path, to_tag)
        capture.send_audio("call", start + 0.6, start + 4, *ACCESS_PATH, *core_path)
        end_leg(outgoing, start + 4.01, is_from_callee=callee == CALLEE)
    end_leg(incoming, second_start + 4)
    capture.assert_dumps(tmp_path)
