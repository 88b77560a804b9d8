"""Network namespaces that act as machines."""

import contextlib
import os
import signal
import subprocess

from tools.harness.processes import run_command, wait_until


class Host:
    """Runs programs in `namespace` and `directory`. `stack` kills them when it closes."""

    def __init__(self, stack, namespace, directory):
        self.stack, self.namespace, self.directory = stack, namespace, directory
        self.prefix = ("nsenter", f"--net=/run/netns/{namespace}")
        directory.mkdir()

    def run_command(self, *command, **options):
        return run_command(*self.prefix, *command, **options)

    def run_ip_commands(self, *commands):
        subprocess.run([*self.prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def start_command(self, log_name, *command):
        with (self.directory / f"{log_name}.log").open("a") as log:
            process = subprocess.Popen([*self.prefix, *map(str, command)], cwd=self.directory, stdout=log,
                                       stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)
        self.stack.callback(kill_process_group, process)
        return process

    def read_log(self, log_name):
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def wait_for_port(self, port):
        wait_until(lambda: self.run_command("ss", "-Hlntu", f"sport = :{port}").stdout,
                   f"{self.directory} listens on port {port}", 60)

    def start_tcpdump(self, interface, is_buffered=False):
        """Writes <directory>/<interface>.pcap. If `is_buffered`, the file is complete only after SIGTERM."""
        log_name = f"tcpdump-{interface}"
        process = self.start_command(log_name, "tcpdump", "-n" if is_buffered else "-nU", "-Z", "root",
                                     "-B", 32768, "-i", interface, "-w", f"{interface}.pcap", "ip")
        wait_until(lambda: "listening on" in self.read_log(log_name), f"tcpdump captures {interface}", 60)
        return process

    def mount_bpf_filesystem(self):
        path = self.directory / "bpf"
        run_command("mount", "--mkdir", "-t", "bpf", "bpf", path)
        self.stack.callback(run_command, "umount", "--lazy", path)
        return path

    def join_bridge(self, hub, bridge, address):
        """Adds an interface with the name of `bridge`, which is in the host `hub`."""
        port = f"{bridge[:2]}-{self.directory.name}"
        hub.run_ip_commands(f"link add {port} type veth peer name {bridge} netns {self.namespace}",
                            f"link set {port} master {bridge} up")
        self.run_ip_commands(f"address add {address}/24 dev {bridge}", f"link set {bridge} up")


def kill_process_group(process):
    if process.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def create_host(stack, directory):
    namespace = f"callcap-test-{os.urandom(4).hex()}-{directory.name}"
    run_command("ip", "netns", "add", namespace)
    stack.callback(run_command, "ip", "netns", "delete", namespace)
    host = Host(stack, namespace, directory)
    host.run_ip_commands("link set lo up")
    return host
