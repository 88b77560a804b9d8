"""T.38 faxes in the media path, and their outcomes, through `callcap split`."""

import pytest
from capture_files import encode_pcap
from synthetic_call import SyntheticCall
from test_split_cases import split_manifests

from tools.harness.processes import REPOSITORY_ROOT

FAX_SECTION = "m=image {} udptl t38"
CODES = {"DIS": b"\x01\x00\x77\x1e", "DCS": b"\xc1\x00\x45\x1e", "CFR": b"\x21", "FTT": b"\x22",
         "MCF": b"\x31", "RTN": b"\x32", "PPR": b"\x3d" + bytes(32), "MPS": b"\xf2", "EOP": b"\xf4",
         "DCN": b"\xdf", "PPS-NULL": b"\xfd\x00\x00\x00\x10", "PPS-MPS": b"\xfd\xf2\x00\x00\x10",
         "PPS-EOP": b"\xfd\xf4\x00\x00\x10"}
RECEIVER_SIGNALS = {"DIS", "CFR", "FTT", "MCF", "RTN", "PPR"}
TRAINING = "DIS DCS data CFR "
TWO_PAGES = TRAINING + "data MPS MCF data EOP MCF DCN"


def encode_ifp_packets(signal, version, is_bytewise):
    """A signal that ends with '!' has a wrong checksum."""
    if signal == "data":
        return [b"\xd0\x01" + (b"\xb0" if version else b"\xe0") + b"\x00\x23" + bytes(36)] * 20
    field_type = 5 if signal.endswith("!") else 4
    frame = b"\xff\xc8" + CODES[signal.rstrip("!")]
    parts = [bytes([byte]) for byte in frame] if is_bytewise else [frame]
    identification = b"\xc0\x02\x80\x00\x16\xff\xc0\x02" + b"\x04" * 20 + (b"\x10" if version else b"\x20")
    data_packets = [b"\xc0\x01\x80" + (len(part) - 1).to_bytes(2) + part for part in parts]
    return [b"\x06", identification, *data_packets,
            b"\xc0\x01" + bytes([field_type << (3 if version else 4)])]


def make_fax_call(signals, version=0, is_bytewise=False, is_lost=lambda number: False, copy_count=1,
                  duration=60):
    """The call changes from audio to T.38 on the same ports. Each packet repeats its two predecessors."""
    call = SyntheticCall(duration)
    for party in call.caller, call.callee:
        party.send_rtp(0, 3)
    call.negotiate_media(3, 2, FAX_SECTION, FAX_SECTION)
    time, histories = 4, {call.caller: [], call.callee: []}
    for signal in signals.split():
        party = call.callee if signal.rstrip("!") in RECEIVER_SIGNALS else call.caller
        history = histories[party]
        for ifp in encode_ifp_packets(signal, version, is_bytewise) + [b"\x00"] * 2:
            secondaries = history[:-3:-1]
            packet = len(history).to_bytes(2) + bytes([len(ifp)]) + ifp + bytes([0, len(secondaries)])
            packet += b"".join(bytes([len(secondary)]) + secondary for secondary in secondaries)
            for index in range(0 if is_lost(len(history)) else copy_count):
                party.send_datagram(time + index / 1000, packet)
            history.append(ifp)
            time += 0.03
        time += 1
    return call


def list_fax_hops(manifest):
    return [hop for hop in manifest["media_path"] if hop["codec"] == "T.38"]


@pytest.mark.parametrize("options", [{}, {"version": 3}, {"is_bytewise": True}, {"copy_count": 3}])
def test_fax_has_its_hops_and_pages(options, tmp_path):
    manifest = make_fax_call(TWO_PAGES, **options).split_capture(tmp_path)
    assert manifest["fax"] == {"outcome": "completed", "page_count": 2,
                               "message": "the receiver confirmed 2 pages"}
    assert [hop["codec"] for hop in manifest["media_path"]] == ["PCMU", "PCMU", "T.38", "T.38"]
    sent, answered = list_fax_hops(manifest)
    assert (sent["direction"], answered["direction"]) == ("caller_to_callee", "callee_to_caller")
    assert (sent["media_type"], sent["received"]["loss_percent"], sent["is_playable"]) == ("image", 0, False)
    assert manifest["findings"] == manifest["gaps"] == []


@pytest.mark.parametrize("name", ["version0", "version1-ecm"])
def test_recorded_fax_is_completed(name, tmp_path):
    call = make_fax_call("")
    counts = [0, 0]
    for line in (REPOSITORY_ROOT / f"tests/data/t38/{name}.txt").read_text().splitlines():
        time, sender, ifp = float(line.split()[0]), int(line.split()[1]), bytes.fromhex(line.split()[2])
        packet = counts[sender].to_bytes(2) + bytes([len(ifp)]) + ifp + bytes(2)
        (call.callee if sender else call.caller).send_datagram(4 + time, packet)
        counts[sender] += 1
    fax = call.split_capture(tmp_path)["fax"]
    assert (fax["outcome"], fax["page_count"]) == ("completed", 3)


def test_redundancy_repairs_lost_packets(tmp_path):
    call = make_fax_call(TWO_PAGES, is_bytewise=True, is_lost=lambda number: number % 4 in (1, 2))
    manifest = call.split_capture(tmp_path)
    assert (manifest["fax"]["outcome"], manifest["fax"]["page_count"]) == ("completed", 2)
    assert list_fax_hops(manifest)[0]["received"]["loss_percent"] == pytest.approx(50, abs=2)


@pytest.mark.parametrize("version", [0, 3])
@pytest.mark.parametrize("signals, page_count", [
    ("DIS DIS DCS data FTT DCS data CFR data EOP MCF", 1),
    (TRAINING + "data MPS MCF MPS MCF data EOP EOP MCF DCN", 2),
    (TRAINING + "data EOP RTN DCS data CFR data EOP MCF DCN", 1),
    (TRAINING + "data PPS-NULL MCF data PPS-MPS PPR data PPS-MPS MCF data PPS-EOP MCF DCN", 2),
])
def test_retries_count_a_page_once(signals, page_count, version, tmp_path):
    manifest = make_fax_call(signals, version).split_capture(tmp_path)
    assert (manifest["fax"]["outcome"], manifest["fax"]["page_count"]) == ("completed", page_count)


@pytest.mark.parametrize("version", [0, 3])
@pytest.mark.parametrize("signals, page_count, cause", [
    ("DIS DIS DIS", 0, "did not answer the receiver's capabilities"),
    ("DIS DCS data FTT DCS data FTT DCN", 0, "refused the modem training"),
    ("DIS DCS data DIS DCS data DCN", 0, "did not confirm the modem training"),
    (TRAINING + "data MPS MCF data EOP EOP MCF! EOP DCN", 1, "did not confirm a page"),
    (TRAINING + "data EOP RTN DCN", 0, "rejected a page"),
    (TRAINING + "data MPS MCF DCN", 1, "disconnected"),
    (TRAINING + "data", 0, "stopped before the last page"),
])
def test_failed_fax_has_a_finding_with_its_cause(signals, page_count, cause, version, tmp_path):
    manifest = make_fax_call(signals, version).split_capture(tmp_path)
    assert (manifest["fax"]["outcome"], manifest["fax"]["page_count"]) == ("failed", page_count)
    [finding] = manifest["findings"]
    assert finding["kind"] == "fax_failed" and cause in finding["message"]


@pytest.mark.parametrize("signals", ["data", "DCS data data EOP DCN", "DIS CFR MCF"])
def test_outcome_is_unknown_if_the_capture_lacks_a_terminal(signals, tmp_path):
    manifest = make_fax_call(signals).split_capture(tmp_path)
    assert manifest["fax"]["outcome"] == "unknown" and list_fax_hops(manifest)
    assert manifest["findings"] == []


def test_outcome_is_unknown_if_the_capture_ends_early(tmp_path):
    call = make_fax_call(TRAINING + "data MPS MCF data", duration=None)
    (tmp_path / "input.pcap").write_bytes(encode_pcap(call.list_frames()))
    [manifest] = split_manifests(tmp_path / "input.pcap", tmp_path / "calls")
    assert (manifest["fax"]["outcome"], manifest["fax"]["page_count"]) == ("unknown", 1)


def test_call_without_t38_has_no_fax(tmp_path):
    call = SyntheticCall(5)
    call.caller.send_rtp(0, 5)
    call.caller.send_datagram(1, b"\0\0\1\0\0\0")
    assert call.split_capture(tmp_path)["fax"] is None
