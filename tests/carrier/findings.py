"""Compares a manifest's findings with the audio that the call's endpoints received."""

from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from statistics import median_low

from tests.carrier import frames
from tests.carrier.capture_files import parse_time
from tests.carrier.media import MARKER, PAYLOAD_TYPES
from tests.carrier.plan import CALLEE, FAULT_RECEIVERS

DIRECTIONS = ("caller_to_callee", "callee_to_caller")
# The findings that each fault must cause in the direction of its audio.
EXPECTED_KINDS = {
    "silent": {"one_way_audio"},
    "both_silent": {"no_audio"},
    "stops_sending": {"one_way_audio"},
    "sender_loss": {"packet_loss"},
    "network_loss": {"packet_loss"},
    "dropped_in_network": {"one_way_audio", "media_lost_between_nodes"},
    "not_forwarded": {"one_way_audio", "media_not_forwarded"},
    "port_unreachable": {"one_way_audio", "icmp_unreachable"},
    "private_address": {"one_way_audio", "media_to_private_address"},
}
# A healthy call can lose this many packets around its answer and renegotiations.
MAX_LOST_PACKET_COUNT = 4
# An endpoint that sends this late has an outage of its own, so its call has no defined findings.
MAX_LATENESS_SECONDS = 0.5
MIN_STALL_SECONDS = 0.2
JITTER_BUFFER_SECONDS = 0.1
MIN_LATE_AUDIO_SECONDS = 0.5
AUDIO_PAYLOAD_TYPES = {PAYLOAD_TYPES[codec] for codec in ("PCMU", "PCMA", "G729")}
CLOCK_RATE = 8000
# These describe another call's stream, which does not keep a call's own audio from arriving.
FOREIGN_STREAM_KINDS = {"foreign_stream", "foreign_stream_forwarded"}


def has_late_endpoint(record):
    return record["max_lateness_seconds"] >= MAX_LATENESS_SECONDS


def has_received_all_audio(record):
    """An unanswered call has no audio to lose."""
    return (
        not record["plan"]["fault"]
        and not has_late_endpoint(record)
        and record["one_sided_seconds"] < 0.4
        and all(
            counts["received"] == counts["due"] and counts["lost_with_transitions"] <= MAX_LOST_PACKET_COUNT
            for counts in record["audio"]
        )
    )


def has_effective_fault(record):
    """Returns whether the injected fault, and nothing else, kept audio from an endpoint."""
    fault, side = record["plan"]["fault"], record["plan"]["fault_side"]
    if not (fault and record["audio"] and not has_late_endpoint(record)):
        return False
    affected_share, other_share = (
        counts["received"] / max(1, counts["due"])
        for counts in (record["audio"][side], record["audio"][1 - side])
    )
    if fault == "both_silent":
        return True
    if not record["audio"][side]["due"]:
        return False
    if fault.endswith("_loss"):
        return 0.7 < affected_share < 0.95 and other_share > 0.99
    return affected_share < (0.6 if fault == "stops_sending" else 0.01) and other_share > 0.99


def measure_late_packets(stream):
    """Yields the start of the stall, the delay and the duration in seconds of each late packet.

    `stream` maps RTP timestamps to arrival times, in order of arrival. A delay is relative to the fastest
    packets both before and after, so a lasting offset of the timestamps is none. A stall starts at the last
    packet that is not late.
    """
    origin = next(iter(stream)) - 2**31  # The timestamps wrap around.
    media_times = [(timestamp - origin) % 2**32 / CLOCK_RATE for timestamp in stream]
    transit_times = [time - media_time for time, media_time in zip(stream.values(), media_times)]
    earlier_minima = accumulate(transit_times, min)
    later_minima = reversed(list(accumulate(reversed(transit_times), min)))
    packet_seconds = median_low([later - earlier for earlier, later in pairwise(sorted(media_times))] or [0])
    stall_start = None
    for time, transit_time, *minima in zip(stream.values(), transit_times, earlier_minima, later_minima):
        if (delay := transit_time - max(minima)) > JITTER_BUFFER_SECONDS:
            yield stall_start, delay, packet_seconds
        else:
            stall_start = time


def has_stall(recording, call, finding):
    """Returns whether the stalls that start in the range of `finding` make enough audio late on its hop."""
    streams = defaultdict(dict)
    for interface, offset, frame in recording.read_frames(call):
        hop = [f"{host}:{port}" for host, port in (frames.get_source(frame), frames.get_destination(frame))]
        if (
            interface.startswith(f"{finding['node']}/")
            and frames.get_protocol_name(frame) == "rtp"
            and hop == [finding["source"], finding["destination"]]
            and frame[43] & ~MARKER in AUDIO_PAYLOAD_TYPES
        ):
            arrival_time = recording.files[interface].get_time(offset)
            streams[interface, frame[50:54]].setdefault(int.from_bytes(frame[46:50]), arrival_time)
    start, end = parse_time(finding["start"]), parse_time(finding["end"])
    max_delays, late_seconds = Counter(), Counter()
    for (interface, _), stream in streams.items():
        for stall_start, delay, packet_seconds in measure_late_packets(stream):
            if start <= stall_start <= end:
                max_delays[interface] = max(max_delays[interface], delay)
                late_seconds[interface] += packet_seconds
    return any(
        max_delays[interface] >= MIN_STALL_SECONDS and seconds >= MIN_LATE_AUDIO_SECONDS
        for interface, seconds in late_seconds.items()
    )


def is_confirmed(recording, call, finding):
    """Returns whether a finding is true although the call's conversation lost no audio."""
    if finding["kind"] == "relay_error":
        return call in recording.relay_sessions.calls_with_error
    if finding["kind"] == "late_packets":
        return has_stall(recording, call, finding)
    if finding["kind"] == "wrong_latch":
        host, port = finding["destination"].split(":")
        packets = [
            frame for *_, frame in recording.read_frames(call) if frames.get_protocol_name(frame) == "rtp"
        ]
        is_own_sender = (host, int(port)) in map(frames.get_source, packets)
        headers = {frame[42:54] for frame in packets if frames.get_destination(frame) == (host, int(port))}
        return not is_own_sender and len(headers) > MAX_LOST_PACKET_COUNT
    return finding["kind"] in FOREIGN_STREAM_KINDS


def has_diverted_audio(recording, call, finding):
    """Returns whether the wrong latch of `finding` took the audio before it reached the injected fault."""
    record, (host, port) = recording.records[call], finding["destination"].split(":")
    side = record["plan"]["fault_side"]
    headers = {
        frame[42:54]
        for *_, frame in recording.read_frames(call)
        if frames.get_protocol_name(frame) == "rtp"
        and frames.get_destination(frame) == (host, int(port))
        and (ssrc := int.from_bytes(frame[50:54])) in record["ssrcs"]
        and (ssrc in record["callee_ssrcs"]) == (side == CALLEE)
    }
    return is_confirmed(recording, call, finding) and len(headers) > record["audio"][side]["due"] / 2


def find_wrong_findings(recording, call, findings):
    """Yields the kind and the description of each violation."""
    record = recording.records[call]
    if has_received_all_audio(record):
        for finding in findings:
            if not is_confirmed(recording, call, finding):
                yield f"false_finding/{finding['kind']}", finding["message"]
    elif has_effective_fault(record):
        fault, direction = record["plan"]["fault"], DIRECTIONS[record["plan"]["fault_side"]]
        kinds = {finding["kind"] for finding in findings if finding.get("direction") == direction}
        expected_kinds = EXPECTED_KINDS[fault]
        if fault in FAULT_RECEIVERS and any(
            finding["kind"] == "wrong_latch"
            and finding["direction"] == direction
            and has_diverted_audio(recording, call, finding)
            for finding in findings
        ):
            expected_kinds = {"one_way_audio"}
        if missed_kinds := expected_kinds - kinds:
            yield f"missed_fault/{fault}", f"no {' or '.join(sorted(missed_kinds))} for {direction}"
