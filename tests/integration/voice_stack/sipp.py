"""SIPp user agents, each of which handles one call."""

import random
from pathlib import Path

SCENARIO_DIRECTORY = Path(__file__).parent
RTP_PAYLOAD_SIZE = 160
AUDIO_SIZE = 60 * 8000


def generate_audio(call_id, scenario):
    """Returns G.711 samples that no other user agent sends, so that a payload identifies its call."""
    return random.Random(f"{call_id} {scenario}").randbytes(AUDIO_SIZE)


def start_user_agent(host, scenario, call_id, address, sip_port, media_port, *options):
    name = f"{scenario}-{sip_port}"
    (host.directory / f"{name}.alaw").write_bytes(generate_audio(call_id, scenario))
    text = (SCENARIO_DIRECTORY / f"{scenario}.xml").read_text()
    (host.directory / f"{name}.xml").write_text(text.replace("AUDIO_FILE", f"{name}.alaw"))
    return host.start_command(name, "sipp", "-sf", f"{name}.xml", "-m", 1, "-nostdin", "-cid_str", call_id,
                              "-i", address, "-ci", address, "-mi", address, "-p", sip_port,
                              "-mp", media_port, "-timeout", 90, "-timeout_error", *options)


def start_callee(host, scenario, call_id, address, sip_port, media_port, transport="udp"):
    """`scenario` is "answer" or "reject"."""
    process = start_user_agent(host, scenario, call_id, address, sip_port, media_port,
                               "-t", transport[0] + "1")
    host.wait_for_port(sip_port)
    return process


def start_caller(host, call_id, address, sip_port, media_port, number, server, transport="udp",
                 talk_ms=3000, media_after_bye_ms=0):
    return start_user_agent(host, "call", call_id, address, sip_port, media_port, "-t", transport[0] + "1",
                            "-s", number, "-d", talk_ms, "-set", "media_after_bye_ms", media_after_bye_ms,
                            server)


def wait_for_user_agents(processes):
    for process in processes:
        assert process.wait(timeout=100) == 0, process.args
