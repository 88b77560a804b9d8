"""Prints the calls per CPU second of Kamailio with and without the key log library. Needs root.

Three proxies take turns, and two of them have no library, which shows the noise of the measurement.
Usage: PYTHONPATH=. python3 tests/integration/measure_key_logger.py
"""

import asyncio
import contextlib
import statistics
import tempfile
from pathlib import Path

from tls_capture import create_certificate
from voice_stack.fabric import start_kamailio
from voice_stack.hosts import create_host
from voice_stack.tls_phones import CALLEE_ADDRESS, CALLER_ADDRESS, TLS_VERSIONS, Phones

from tools.harness.namespaces import enter_namespace
from tools.harness.processes import BUILD_DIRECTORY

PROXIES = {"without": "198.18.0.11", "with": "198.18.0.12", "control": "198.18.0.13"}
ROUND_COUNT = 300
CALLS_PER_ROUND = 10


def get_cpu_seconds(pid):
    """Includes the children, and has a finer resolution than /proc/<pid>/stat."""
    pids = [pid, *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1e9


async def measure_rates(phones, pids, uses_trunk):
    """Returns the calls per CPU second of each proxy in each round."""
    trunks = {name: await phones.open_connection(address, TLS_VERSIONS[0]) if uses_trunk else None
              for name, address in PROXIES.items()}
    rates = {name: [] for name in PROXIES}
    for round_index in range(ROUND_COUNT):
        shift = round_index % len(PROXIES)
        for name in [*PROXIES][shift:] + [*PROXIES][:shift]:
            start = get_cpu_seconds(pids[name])
            await asyncio.gather(*(
                phones.run_call(f"{uses_trunk}.{name}.{round_index}.{index}", PROXIES[name], TLS_VERSIONS[0],
                                trunks[name]) for index in range(CALLS_PER_ROUND)))
            await asyncio.sleep(0.005)
            rates[name].append(CALLS_PER_ROUND / (get_cpu_seconds(pids[name]) - start))
            phones.close_media_sockets()
    return rates


async def print_rates(phones, pids):
    await phones.start_callee()
    for workload, uses_trunk in ("one connection", True), ("a handshake for each call", False):
        rates = await measure_rates(phones, pids, uses_trunk)
        for name, values in rates.items():
            ratio = statistics.median(value / base for value, base in zip(values, rates["without"]))
            print(f"{workload}, {name}: {statistics.median(values):.0f} calls/CPU second, {ratio - 1:+.2%}")


def main():
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        (directory / "keys").touch()
        phones = create_host(stack, directory / "phones")
        phones.run_ip_commands("link add core up type bridge", f"address add {CALLER_ADDRESS}/24 dev core",
                               f"address add {CALLEE_ADDRESS}/24 dev core")
        preload = [f"LD_PRELOAD={BUILD_DIRECTORY}/libcallcap-keylog.so",
                   f"CALLCAP_TLS_KEY_LOG={directory}/keys"]
        pids = {}
        for name, address in PROXIES.items():
            host = create_host(stack, directory / name)
            host.join_bridge(phones, "core", address)
            environment = preload if name == "with" else []
            pids[name] = start_kamailio(host, "tls_proxy.cfg", environment, ADDRESS=address).pid
        with enter_namespace(phones.namespace):
            asyncio.run(print_rates(Phones(create_certificate(directory), packet_count=0), pids))
        print(f"The key log has {(directory / 'keys').stat().st_size} bytes.")


if __name__ == "__main__":
    main()
