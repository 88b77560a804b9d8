"""Measures other capture tools. They run in the nodes' namespaces, which have no default route."""

import contextlib
import dataclasses
import re
import resource
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from bench.system.measurement import Measurement, create_interfaces, measure_disk_bytes, measure_steady_state
from tools.harness.cluster import Cluster, JsonObject
from tools.harness.processes import Argument, HarnessError, run_command, start_command
from tools.harness.traffic import play_traffic

# Returns the command that captures an interface into a directory.
CommandBuilder = Callable[[str, Path], list[Argument]]

# libpcap delivers a partly filled buffer after one second.
FLUSH_SECONDS = 2

VOIPMONITOR_SETTINGS = """
nocdr=yes savesip=yes savertp=yes savertcp=yes ringbuffer=256 tar=yes tar_compress_rtp=no pcap_dump_zip=no
jitterbuffer_f1=no jitterbuffer_f2=no jitterbuffer_adapt=no savegraph=no threading_expanded=no threading_mod=1
rtpthreads=0 savertp-threaded=no preprocess_rtp_threads=no enable_preprocess_packet=no use_sem_sync=yes
usleep_minimal=1000 tar_bypass=yes
""".split()


def build_tcpdump_command(interface: str, output_directory: Path) -> list[Argument]:
    options: list[Argument] = ["-n", "-p", "-Z", "root", "-B", 256 * 1024]
    return ["tcpdump", *options, "-i", interface, "-w", output_directory / "capture.pcap"]


def build_pcapsipdump_command(binary: Path, interface: str, output_directory: Path) -> list[Argument]:
    return [binary, "-f", "-p", "-B", "256MiB", "-i", interface, "-d", output_directory / "%i.pcap"]


def build_voipmonitor_command(binary: Path, interface: str, output_directory: Path) -> list[Argument]:
    config_file = Path(f"{output_directory}.conf")
    settings = ["[general]", f"interface={interface}", f"spooldir={output_directory}", *VOIPMONITOR_SETTINGS]
    config_file.write_text("\n".join(settings) + "\n")
    return [binary, "-k", "--config-file", config_file, "--pid-file", f"{output_directory}.pid"]


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def list_output_directories(cluster: Cluster) -> Iterator[tuple[str, str, Path]]:
    """Yields the namespace, name and output directory of each capture interface."""
    for node in cluster.nodes.values():
        for interface in node.interface_names:
            yield node.namespace, interface, cluster.directory / "output" / f"{node.name}-{interface}"


def run_capture(
    tool: str,
    build_command: CommandBuilder,
    cluster: Cluster,
    scenario: JsonObject,
    uncaptured_seconds: float,
) -> Measurement:
    """Runs one process for each interface of `cluster` during `scenario`."""
    with contextlib.ExitStack() as stack:
        processes = {}
        for namespace, interface, directory in list_output_directories(cluster):
            if run_command("ip", "-netns", namespace, "route", "show", "default").stdout:
                raise HarnessError(f"namespace {namespace} has a default route, which {tool} must not get")
            directory.mkdir(parents=True)
            command = ("ip", "netns", "exec", namespace, *build_command(interface, directory))
            log_file = Path(f"{directory}.log")
            processes[log_file] = stack.enter_context(start_command(*command, log_file=log_file))
        with play_traffic(cluster, scenario) as playback:
            pids = {log_file.stem: process.pid for log_file, process in processes.items()}
            steady_state = measure_steady_state(playback, pids)
            generator = playback.wait_for_end()
        time.sleep(FLUSH_SECONDS)

        initial_cpu_seconds = get_child_cpu_seconds()
        for log_file, process in processes.items():
            if process.poll() is not None:
                raise HarnessError(f"{tool} exited early with {process.returncode}:\n{log_file.read_text()}")
            process.send_signal(signal.SIGTERM)
            process.wait()
        cpu_seconds = get_child_cpu_seconds() - initial_cpu_seconds
    disk_bytes = measure_disk_bytes(directory for _, _, directory in list_output_directories(cluster))
    # The kernel copies to packet sockets on the sending thread.
    kernel_seconds = generator["cpu_seconds"] - uncaptured_seconds
    return Measurement(tool, generator, kernel_seconds, cpu_seconds, steady_state, disk_bytes)


def measure_tcpdump(
    topology: JsonObject, scenario: JsonObject, uncaptured_seconds: float
) -> list[Measurement]:
    """Returns the measurements of tcpdump alone and of tcpdump followed by zstd."""
    with create_interfaces(topology) as cluster:
        plain = run_capture("tcpdump -w", build_tcpdump_command, cluster, scenario, uncaptured_seconds)
        output_directory = cluster.directory / "output"
        logs = "".join(path.read_text() for path in output_directory.glob("*.log"))
        plain.details["dropped_count"] = sum(map(int, re.findall(r"(\d+) packets? dropped by kernel", logs)))

        initial_cpu_seconds = get_child_cpu_seconds()
        run_command("zstd", "-1", "--rm", "--quiet", *output_directory.glob("*/*.pcap"))
        compressed = dataclasses.replace(
            plain,
            tool="tcpdump -w, zstd -1",
            process_cpu_seconds=plain.process_cpu_seconds + get_child_cpu_seconds() - initial_cpu_seconds,
            steady_state=None,
            disk_bytes=measure_disk_bytes([output_directory]),
        )
    return [plain, compressed]
