"""Gives each command its own IPC namespace and root directory, in mount, PID and network namespaces that are as new.

bubblewrap has started the launcher as PID 1 of a user namespace, with every capability in it and the host's files in
view. A supervisor is PID 1 of a nested PID namespace. Each of its executions is a thread, which gives up the
capabilities and the view before it starts the command. See journal/command-confinement.md and journal/large-worker.md.
"""

import fcntl
import os
import resource
import stat
import threading
import time
from collections.abc import Callable, Hashable
from contextlib import suppress
from functools import partial

from forerun.sandbox import linux
from forerun.sandbox.binds import add_mounts, write_resolver_files
from forerun.sandbox.execution_directory import OVERLAY_NAME
from forerun.sandbox.machine_size import MachineFiles
from forerun.sandbox.protocol import ROOT_NAME, Launch, Mount
from forerun.sandbox.root import list_mount_points, list_outer_destinations
from forerun.sandbox.templates import Templates
from forerun.sandbox.trees import read_attributes, read_inode_flags

# The launcher covers this directory with a tmpfs. Every host has it, and no mount of a command lies below it.
_BASE = "/dev/pts"
_ROOT = f"{_BASE}/root"
_TEMPLATES = f"{_BASE}/templates"
_MEMORY = "/dev/shm"
_TERMINALS = "/dev/pts"

# What a command can leave in a network namespace, such as a connection in TIME_WAIT, shows in these files of /proc.
_NETWORK_STATE_PATHS = ("net/sockstat", "net/dev", "net/snmp", "net/snmp6", "net/ip6_flowlabel")
_MAX_STATE_BYTES = 1 << 14
_MAX_REUSED_SIZE_KB = 24 << 10  # A command's peak resident size is never below its supervisor's.
_THREAD_POLL_INTERVAL_S = 0.005

_DEVICES = ("null", "zero", "full", "random", "urandom", "tty")
_DEVICE_LINKS = {
    "fd": "/proc/self/fd",
    "stdin": "/proc/self/fd/0",
    "stdout": "/proc/self/fd/1",
    "stderr": "/proc/self/fd/2",
    "ptmx": "pts/ptmx",
}


class Confinement:
    """What the sandboxes of one launcher have in common. If has_network, the launcher is in the host's network."""

    def __init__(self, has_network: bool) -> None:
        self._has_network = has_network
        linux.unshare_namespaces(linux.CLONE_NEWNS)
        self._pid_namespace_fd = os.open("/proc/self/ns/pid", os.O_RDONLY)
        self._mount_namespace_fd = os.open("/proc/self/ns/mnt", os.O_RDONLY)
        self._empty_namespace_fd = _create_empty_namespace()
        linux.enter_namespace(self._mount_namespace_fd)
        self._proc_fd = os.open("/proc", os.O_PATH)
        with open("/proc/sys/kernel/cap_last_cap", "rb") as file:
            for capability in range(int(file.read()) + 1):
                linux.set_process_option(linux.PR_CAPBSET_DROP, capability)
        linux.mount_filesystem("tmpfs", _BASE)
        for name in ("root", "dev", "templates"):
            os.mkdir(f"{_BASE}/{name}")
        _create_device_directory(f"{_BASE}/dev")
        self.machine_files = MachineFiles(f"{_BASE}/machine")
        self._templates = Templates(_TEMPLATES)

    def fork_supervisor(self) -> int:
        """Like os.fork, but the child is PID 1 of a new PID namespace."""
        linux.enter_namespace(self._pid_namespace_fd)  # Undoes the previous unshare, without which this one fails.
        linux.unshare_namespaces(linux.CLONE_NEWPID)
        return os.fork()

    def isolate_supervisor(self) -> None:
        if not self._has_network:
            linux.unshare_namespaces(linux.CLONE_NEWNET)
            linux.enable_loopback()
        linux.unshare_namespaces(linux.CLONE_NEWNS)  # Its executions assemble their roots here, one at a time.
        self._mount_namespace_fd = os.open("/proc/self/ns/mnt", os.O_RDONLY)
        linux.mount_filesystem("tmpfs", _TEMPLATES)
        self._kept_namespace = _KeptNamespace(self._empty_namespace_fd, self._proc_fd)
        self._initial_state = self._read_state()
        linux.set_process_option(linux.PR_SET_DUMPABLE, 0)  # A command cannot trace this process or open its files.

    def run_execution(self, function: Callable[[], bool], join_thread: Callable[[threading.Thread], None]) -> bool:
        """Call function in a thread, whose end releases its descriptors and mounts.

        Returns whether function returned True, and the next command could not tell that there was an earlier one.
        Raises OSError on a host that cannot restart the process ids.
        """
        results: list[bool] = []
        (thread := threading.Thread(target=lambda: results.append(function()))).start()
        join_thread(thread)
        fd = os.open("sys/kernel/ns_last_pid", os.O_WRONLY, dir_fd=self._proc_fd)
        with suppress(ProcessLookupError):
            while True:  # The kernel is still unmounting. Unlike kill, this fails only once the thread's id is free.
                time.sleep(_THREAD_POLL_INTERVAL_S)
                fcntl.fcntl(fd, fcntl.F_SETOWN, thread.native_id or 0)
        os.write(fd, b"1")
        os.close(fd)
        if self._kept_namespace.is_stale:
            os.close(self._kept_namespace.fd)
            self._kept_namespace = _KeptNamespace(self._empty_namespace_fd, self._proc_fd)
        is_small = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss <= _MAX_REUSED_SIZE_KB
        return results == [True] and is_small and self._read_state() == self._initial_state

    def create_sandbox(self) -> None:
        """In an execution's thread, prepare what does not depend on the command."""
        linux.unshare_namespaces(linux.CLONE_FS | linux.CLONE_FILES | linux.CLONE_NEWIPC)
        linux.enter_namespace(self._mount_namespace_fd)

    def mount_overlay(self, launch: Launch) -> None:
        """Mount the staged root over launch.layers, which is not empty."""
        # Relative paths need no escapes, and keep the options within their limit of one page.
        parent, name = os.path.split(launch.directory)
        os.chdir(parent)
        directories = f"lowerdir={':'.join(launch.layers)},upperdir={name}/{ROOT_NAME},workdir={name}/{OVERLAY_NAME}"
        # Without volatile, unmounting would flush the worker's whole filesystem.
        linux.mount_filesystem("overlay", _ROOT, f"{directories},userxattr,volatile,index=off,metacopy=off")
        # The first lookup of a merged directory changes its parent's ctime, which fails a tar that is reading that.
        for path, mode, _, _ in launch.entries if launch.shared_paths else ():
            if stat.S_ISDIR(mode):
                os.lstat(f"{_ROOT}/{path}")

    def enter_sandbox(self, launch: Launch) -> None:
        """Add launch.mounts, and give up the host's files and all capabilities."""
        machine = self._templates.get_path(
            (launch.cpus, launch.memory_mb), partial(self.machine_files.create_files, launch)
        )
        self.machine_files.open_statistics(launch, machine)
        mounts = launch.mounts + (write_resolver_files(launch.directory) if self._has_network else [])
        kept, key = self._kept_namespace, (machine, launch.system_key, launch.system_mounts)
        if launch.layers or mounts or launch.devices or not launch.system_mounts:
            self._mount_root(launch, machine, mounts, None)
        elif kept.key is None:
            kept.is_stale = True  # Until it is complete.
            self._mount_root(launch, machine, mounts, kept.fd)
            kept.key, kept.state, kept.is_stale = key, _read_mount_state(launch), False
        elif not kept.enter_if_unchanged(key, launch):
            linux.enter_namespace(self._mount_namespace_fd)
            self._mount_root(launch, machine, mounts, None)
        if launch.devices:
            _make_process_directories_writable()
        linux.drop_capabilities()

    def _mount_root(self, launch: Launch, machine: str, mounts: list[Mount], namespace_fd: int | None) -> None:
        """Build the command's root in the empty namespace of namespace_fd, or in one that ends with this thread."""
        templates = [(f"{machine}/proc", "/proc"), (f"{machine}/sys", "/sys"), *self._list_system_mounts(launch)]
        root = _ROOT if launch.layers else f"{launch.directory}/{ROOT_NAME}"
        # Other mounts may lie in the templates, and an image may have links. Otherwise each is copied once, not twice.
        if mounts or not launch.system_mounts:
            if root != _ROOT:
                linux.bind_tree(root, _ROOT)
            add_mounts(root := _ROOT, templates + mounts, launch.directory, dict(launch.inodes))
            templates = []
        device_directory = f"{_BASE}/dev"
        if launch.devices:
            device_directory = self._templates.get_path(
                launch.devices, partial(_create_device_directory, added_paths=launch.devices)
            )
        device_fd = linux.clone_tree(device_directory)
        self._enter_root(root, templates, namespace_fd)
        # This covers /proc, where the root user needs no capability to change the kernel's settings.
        linux.restrict_tree("/", linux.MOUNT_ATTR_RDONLY | linux.MOUNT_ATTR_NOSUID | linux.MOUNT_ATTR_NODEV)
        linux.clear_mount_attributes("/", linux.MOUNT_ATTR_RDONLY)
        linux.attach_tree(device_fd, "/dev")
        linux.mount_filesystem("devpts", _TERMINALS, "ptmxmode=0666,mode=620")
        linux.mount_filesystem("tmpfs", _MEMORY)

    def _list_system_mounts(self, launch: Launch) -> list[Mount]:
        """Return the outermost of launch.system_mounts, from a template in which they contain the others."""
        if not (mounts := launch.system_mounts):
            return []
        path = self._templates.get_path(
            (launch.system_key, mounts), lambda path: add_mounts(path, mounts, path, dict(launch.inodes))
        )
        return [(path + destination, destination) for destination in list_outer_destinations(mounts)]

    def _read_state(self) -> list[object]:
        """Return what a command can change in its supervisor."""
        state: list[object] = list(map(resource.getrlimit, range(resource.RLIMIT_RTTIME + 1)))
        for path in () if self._has_network else _NETWORK_STATE_PATHS:
            with suppress(FileNotFoundError):
                fd = os.open(f"self/{path}", os.O_RDONLY, dir_fd=self._proc_fd)
                text = os.read(fd, _MAX_STATE_BYTES)
                os.close(fd)
                state.append(text.partition(b"\nTCP: ")[0])  # From there on, sockstat has the host's totals.
        return state

    def _enter_root(self, root: str, mounts: list[Mount], namespace_fd: int | None) -> None:
        """Make a copy of root, with mounts added, the root directory of a namespace that has none of the host's mounts.

        pivot_root would visit every thread of the host while it holds the lock that all mount calls need.
        """
        root_fd = linux.clone_tree(root)
        if root == _ROOT:
            linux.detach_tree(_ROOT)
        tree_fds = {destination: linux.clone_tree(source) for source, destination in mounts}
        linux.enter_namespace(namespace_fd or self._empty_namespace_fd)
        if namespace_fd is None:
            linux.unshare_namespaces(linux.CLONE_NEWNS)
        linux.attach_tree(root_fd, "/")
        os.fchdir(root_fd)
        os.chroot(".")
        for destination, fd in tree_fds.items():
            linux.attach_tree(fd, destination)


class _KeptNamespace:
    """The mount namespace of consecutive commands that have only the system's mounts. None of them can change a mount.

    Only the supervisor's main thread can create this, because the descriptors of an execution end with its thread.
    """

    def __init__(self, empty_namespace_fd: int, proc_fd: int) -> None:
        linux.enter_namespace(empty_namespace_fd)
        linux.unshare_namespaces(linux.CLONE_NEWNS)
        self.fd = os.open("self/ns/mnt", os.O_RDONLY, dir_fd=proc_fd)
        linux.enter_namespace(empty_namespace_fd)  # /proc/1/mounts is world-readable.
        self.key: Hashable = None  # What its mounts depend on; None while it is empty.
        self.state: list[object] = []  # From _read_mount_state, before its first command.
        self.is_stale = False

    def enter_if_unchanged(self, key: Hashable, launch: Launch) -> bool:
        """After False, the calling thread may be in this namespace too."""
        self.is_stale = True
        if key == self.key:
            linux.enter_namespace(self.fd)
            with suppress(OSError):
                self.is_stale = _read_mount_state(launch) != self.state
        return not self.is_stale


def _read_mount_state(launch: Launch) -> list[object]:
    """Return what a command can change in /dev, and which mounts remain. Deleting a mount point detaches its mount."""
    state: list[object] = [(each.st_dev, each.st_ino) for each in map(os.lstat, list_mount_points(launch))]
    for path in _MEMORY, _TERMINALS:
        status = os.fstat(fd := os.open(path, os.O_RDONLY))
        state += status.st_mode, status.st_ctime_ns, read_attributes(fd), read_inode_flags(fd), os.listdir(path)
        os.close(fd)
    return [*state, (status := os.lstat(f"{_TERMINALS}/ptmx")).st_mode, status.st_ctime_ns]


def _make_process_directories_writable() -> None:
    """CUDA does not start unless it can name its threads there. The rest of /proc stays read-only."""
    for entry in list(os.scandir("/proc")):
        if entry.name == "1" or not (entry.name.isdigit() or entry.is_symlink()):
            linux.bind_tree(entry.path, entry.path)
    linux.clear_mount_attributes("/proc", linux.MOUNT_ATTR_RDONLY)


def _create_empty_namespace() -> int:
    """Enter a new mount namespace whose only mount is an empty, read-only and private tmpfs. Returns its descriptor."""
    linux.unshare_namespaces(linux.CLONE_NEWNS)
    namespace_fd = os.open("/proc/self/ns/mnt", os.O_RDONLY)
    linux.mount_filesystem("tmpfs", _BASE)
    linux.restrict_tree(_BASE, linux.MOUNT_ATTR_RDONLY)
    linux.replace_root(_BASE)
    return namespace_fd


def _create_device_directory(path: str, added_paths: tuple[str, ...] = ()) -> None:
    linux.mount_filesystem("tmpfs", path, "mode=755")
    for source in (*(f"/dev/{name}" for name in _DEVICES), *added_paths):
        os.mknod(destination := f"{path}/{os.path.basename(source)}")
        linux.bind_tree(source, destination)
    for name, target in _DEVICE_LINKS.items():
        os.symlink(target, f"{path}/{name}")
    for name in ("pts", "shm"):
        os.mkdir(f"{path}/{name}")
    # A device stays writable on a read-only mount, but its mode on the host cannot be changed.
    linux.restrict_tree(path, linux.MOUNT_ATTR_RDONLY | linux.MOUNT_ATTR_NOSUID)
