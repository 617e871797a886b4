"""The networks that a test cluster can run on."""

import ctypes
import os
import shutil
import subprocess
from collections import defaultdict
from contextlib import contextmanager, nullcontext

from forerun import blocking

_CLONE_NEWNET = 0x40000000
_THREAD_NAMESPACE = "/proc/thread-self/ns/net"
_BRIDGE = "bridge"
_LIBC = ctypes.CDLL(None, use_errno=True)


class LoopbackNetwork:
    """Every host is 127.0.0.1. It needs no privilege and cannot be partitioned."""

    def get_address(self, host):
        return "127.0.0.1"

    def enter_host(self, host):
        return nullcontext()

    def heal_partitions(self):
        pass

    def close(self):
        pass


def find_missing_namespace_support():
    """Return the reason why NamespaceNetwork cannot work here, or None."""
    if missing := [program for program in ("ip", "nft", "unshare") if not shutil.which(program)]:
        return f"network partitions need {missing} on PATH"
    script = "ip link add hub type bridge && ip link add type veth && nft add table ip faults"
    probe = subprocess.run(["unshare", "--net", "sh", "-c", script], capture_output=True, text=True, check=False)
    return f"network partitions need root, bridges, veth and nftables: {probe.stderr}" if probe.returncode else None


class NamespaceNetwork:
    """One network namespace per host, joined by a bridge that has no route to any other network.

    The namespaces have no names in the file system, so they disappear with the processes that use them.
    """

    def __init__(self):
        self._descriptors = {}
        self._addresses = {}
        self._drop_rules = defaultdict(set)  # By receiving host.
        self._create_namespace(_BRIDGE)
        self._run_script(_BRIDGE, ["ip", "-batch", "-"], "link add hub type bridge", "link set hub up")

    def get_address(self, host):
        """Return the IP address of host, which is created on first use."""
        if host not in self._addresses:
            self._create_host(host, len(self._addresses) + 1)
        return self._addresses[host]

    def enter_host(self, host):
        """Return a context whose new sockets, threads and processes belong to host, even after it ends."""
        self.get_address(host)
        return _switch_namespace(_LIBC.setns, self._descriptors[host])

    def drop_packets(self, senders, receivers, port=None):
        """Discard packets at the receiver, so that the sender gets no error."""
        port_match = "" if port is None else f"tcp dport {port}"
        for receiver in receivers:
            self._drop_rules[receiver].update(
                f"ip saddr {self.get_address(each)} {port_match} drop" for each in senders
            )
            self._apply_rules(receiver)

    def heal_partitions(self):
        while self._drop_rules:
            self._apply_rules(self._drop_rules.popitem()[0])

    def close(self):
        for descriptor in self._descriptors.values():
            os.close(descriptor)
        # A pool thread that started inside a host stays in its namespace, and would refuse later tests' connections.
        blocking._THREAD_POOL = blocking.ThreadPool("executor", 64)

    def _create_namespace(self, name):
        with _switch_namespace(_LIBC.unshare):
            self._descriptors[name] = os.open(_THREAD_NAMESPACE, os.O_RDONLY)

    def _create_host(self, host, number):
        self._create_namespace(host)
        self._addresses[host] = f"192.0.2.{number}"
        namespace_path = f"/proc/{os.getpid()}/fd/{self._descriptors[host]}"
        self._run_script(
            _BRIDGE,
            ["ip", "-batch", "-"],
            f"link add port{number} type veth peer name eth0 netns {namespace_path}",
            f"link set port{number} master hub up",
        )
        address_line = f"address add {self._addresses[host]}/24 dev eth0"
        self._run_script(host, ["ip", "-batch", "-"], address_line, "link set eth0 up", "link set lo up")

    def _apply_rules(self, host):
        self._run_script(
            host,
            ["nft", "--file", "-"],
            "add table ip faults",
            "add chain ip faults input { type filter hook input priority 0; }",
            "flush chain ip faults input",
            *(f"add rule ip faults input {rule}" for rule in self._drop_rules.get(host, ())),
        )

    def _run_script(self, namespace, command, *lines):
        with _switch_namespace(_LIBC.setns, self._descriptors[namespace]):
            subprocess.run(command, input="".join(f"{line}\n" for line in lines), text=True, check=True)


@contextmanager
def _switch_namespace(system_call, *arguments):
    """Move the calling thread to another network namespace with setns or unshare, and back afterwards."""
    with open(_THREAD_NAMESPACE) as original:
        _check_status(system_call(*arguments, _CLONE_NEWNET))
        try:
            yield
        finally:
            _check_status(_LIBC.setns(original.fileno(), _CLONE_NEWNET))


def _check_status(status):
    if status:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
