"""The Linux system calls that Python 3.11 does not wrap. Each raises OSError."""

import ctypes
import errno
import fcntl
import os
import signal
import socket
import struct
from array import array

CLONE_FS = 0x200
CLONE_FILES = 0x400
CLONE_NEWNS = 0x0002_0000
CLONE_NEWIPC = 0x0800_0000
CLONE_NEWPID = 0x2000_0000
CLONE_NEWNET = 0x4000_0000

MOUNT_ATTR_RDONLY = 1
MOUNT_ATTR_NOSUID = 2
MOUNT_ATTR_NODEV = 4

PR_SET_DUMPABLE = 4
PR_CAPBSET_DROP = 24

_MS_BIND = 0x1000
_MS_REC = 0x4000
_MS_PRIVATE = 0x4_0000
_MNT_DETACH = 2
_AT_FDCWD = -100
_AT_RECURSIVE = 0x8000
_OPEN_TREE_CLONE = 1
_MOVE_MOUNT_F_EMPTY_PATH = 4
# Equal on all current architectures. glibc wraps them only since 2.36.
_SYS_OPEN_TREE, _SYS_MOVE_MOUNT, _SYS_MOUNT_SETATTR = 428, 429, 442
_SYS_QUOTACTL_FD, _Q_GETINFO = 443, 0x8000_0500
_USER_QUOTA, _GROUP_QUOTA = 0, 1
_QUOTA_INFO_BYTES = 24  # A struct if_dqinfo.
_CAPABILITY_VERSION_3 = 0x2008_0522
_SYS_RT_SIGACTION = 13
_SIOCSIFFLAGS = 0x8914
_IFF_UP = 1
_SYS_SECCOMP, _SECCOMP_SET_MODE_FILTER, _FILTER_SPEC_ALLOW, _FILTER_NEW_LISTENER = 317, 1, 0x4, 0x8
INSTALL_FILTER_CALL = _SYS_SECCOMP, _SECCOMP_SET_MODE_FILTER, _FILTER_SPEC_ALLOW  # Without the last argument.

_PTRACE_GETREGS, _PTRACE_SETREGS = 12, 13
PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_EVENT_EXEC = 24, 0x4206, 0x4207, 4
SYSCALL_STOP = signal.SIGTRAP | 0x80
R10, R8, RAX, RCX, RDX, RSI, RDI, ORIG_RAX, RIP, CS, RSP = 7, 9, 10, 11, 12, 13, 14, 15, 16, 17, 19  # On x86-64.
SYSCALL_INSTRUCTION_BYTES = 2
REGISTER_COUNT = 27
NATIVE_CODE_SEGMENT = 0x33
_MAX_PATH_BYTES = 4096
_VECTOR = struct.Struct("Pn")  # A struct iovec.
_SYS_PIDFD_OPEN, _SYS_OPENAT2, _SYS_PIDFD_GETFD = 434, 437, 438
_OPEN_WITHOUT_LINKS = struct.pack("3Q", os.O_PATH | os.O_CLOEXEC, 0, 4)  # A struct open_how with RESOLVE_NO_SYMLINKS.
# Only a supervisor's tracer uses these buffers.
_REGISTERS, _PATH = array("q", [0]) * REGISTER_COUNT, ctypes.create_string_buffer(_MAX_PATH_BYTES + 1)
_REGISTERS_ADDRESS, _PATH_VECTOR = _REGISTERS.buffer_info()[0], _VECTOR.pack(ctypes.addressof(_PATH), _MAX_PATH_BYTES)

_libc = ctypes.CDLL(None, use_errno=True)
_libc.process_vm_readv.argtypes = (*(ctypes.c_long, ctypes.c_char_p) * 2, ctypes.c_long, ctypes.c_long)
_libc.ptrace.argtypes = [ctypes.c_long] * 4
SYSCALL_FUNCTION = ctypes.cast(_libc.syscall, ctypes.c_void_p).value or 0  # The address of syscall(3).


def _call_libc(name: str, *arguments: int | str | bytes | None) -> int:
    values = [
        ctypes.c_long(value) if isinstance(value, int) else os.fsencode(value) if isinstance(value, str) else value
        for value in arguments
    ]
    result: int = getattr(_libc, name)(*values)
    if result < 0:
        paths = ", ".join(repr(value) for value in arguments if isinstance(value, str))
        raise _build_error(f"{name}({paths})")
    return result


def _build_error(call: str) -> OSError:
    return OSError(error_number := ctypes.get_errno(), f"{call}: {os.strerror(error_number)}")


def get_address(buffer: "array[int]") -> int:
    return buffer.buffer_info()[0]


def clone_process(function_address: int, stack_pointer: int, flags: int, argument: int) -> int:
    return _call_libc("clone", function_address, stack_pointer, flags, argument)


def unshare_namespaces(flags: int) -> None:
    _call_libc("unshare", flags)


def enter_namespace(fd: int) -> None:
    _call_libc("setns", fd, 0)


def set_process_option(option: int, value: int) -> None:
    _call_libc("prctl", option, value, 0, 0, 0)


def drop_capabilities() -> None:
    """Empty the calling thread's effective, permitted and inheritable sets, and thereby the ambient set."""
    _call_libc("capset", struct.pack("Ii", _CAPABILITY_VERSION_3, 0), bytes(24))


def mount_filesystem(filesystem_type: str, destination: str, options: str | None = None) -> None:
    _call_libc("mount", filesystem_type, destination, filesystem_type, 0, options)


def bind_tree(source: str, destination: str) -> None:
    _call_libc("mount", source, destination, None, _MS_BIND | _MS_REC, None)


def clone_tree(path: str) -> int:
    """Return the descriptor of a copy of the mounts at and below path, in an anonymous mount namespace."""
    return _call_libc("syscall", _SYS_OPEN_TREE, _AT_FDCWD, path, _OPEN_TREE_CLONE | _AT_RECURSIVE | os.O_CLOEXEC)


def attach_tree(tree_fd: int, destination: str) -> None:
    """Mount the result of clone_tree at destination."""
    _call_libc("syscall", _SYS_MOVE_MOUNT, tree_fd, "", _AT_FDCWD, destination, _MOVE_MOUNT_F_EMPTY_PATH)


def detach_tree(path: str) -> None:
    _call_libc("umount2", path, _MNT_DETACH)


def restrict_tree(path: str, attributes: int) -> None:
    """Atomically set attributes on every mount at or below path, and stop later mounts from propagating there."""
    _set_mount_attributes(path, _AT_RECURSIVE, attributes, 0, _MS_PRIVATE)


def clear_mount_attributes(path: str, attributes: int) -> None:
    _set_mount_attributes(path, 0, 0, attributes, 0)


def _set_mount_attributes(path: str, flags: int, added: int, removed: int, propagation: int) -> None:
    attributes = struct.pack("4Q", added, removed, propagation, 0)
    _call_libc("syscall", _SYS_MOUNT_SETATTR, _AT_FDCWD, path, flags, attributes, len(attributes))


def replace_root(path: str) -> None:
    """Make the mount at path the root of the mount namespace, and detach the old root."""
    os.chdir(path)
    _call_libc("pivot_root", ".", ".")
    detach_tree(".")
    os.chdir("/")


def may_have_quota(fd: int) -> bool:
    """Return False only if the filesystem of fd reports that its user and group quotas are turned off."""
    buffer = array("B", bytes(_QUOTA_INFO_BYTES))
    for quota_type in (_USER_QUOTA, _GROUP_QUOTA):
        try:
            _call_libc("syscall", _SYS_QUOTACTL_FD, fd, _Q_GETINFO | quota_type, 0, get_address(buffer))
        except OSError as error:
            if error.errno == errno.ESRCH:
                continue
        return True
    return False


def create_inotify_instance() -> int:
    return _call_libc("inotify_init1", os.O_NONBLOCK | os.O_CLOEXEC)


def add_watch(inotify_fd: int, path: str, event_mask: int) -> int:
    return _call_libc("inotify_add_watch", inotify_fd, path, event_mask)


def enable_loopback() -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as control_socket:
        fcntl.ioctl(control_socket, _SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", _IFF_UP))


def install_filter(program: bytes, has_listener: bool = False) -> int:
    """With has_listener, return the descriptor of the filter's notifications."""
    buffer = array("B", program)
    header = struct.pack("HP", len(program) // 8, get_address(buffer))
    flags = _FILTER_SPEC_ALLOW | _FILTER_NEW_LISTENER * has_listener
    return _call_libc("syscall", _SYS_SECCOMP, _SECCOMP_SET_MODE_FILTER, flags, header)


def reset_signal(signal_number: int) -> None:
    """Restore the default action. The C library refuses that for its own signals, which its posix_spawn ignores."""
    _call_libc("syscall", _SYS_RT_SIGACTION, signal_number, bytes(32), None, 8)


def create_signalfd(signal_number: int) -> int:
    """Return a nonblocking descriptor that is readable while the signal, which must be blocked, is pending."""
    return _call_libc("signalfd", -1, struct.pack("Q120x", 1 << signal_number - 1), os.O_NONBLOCK | os.O_CLOEXEC)


def write_memory(pid: int, address: int, data: bytes) -> None:
    buffer = array("B", data)
    local, remote = (struct.pack("PN", start, len(data)) for start in (get_address(buffer), address))
    _call_libc("process_vm_writev", pid, local, 1, remote, 1, 0)


def has_link(path: str) -> bool:
    """Return whether the lookup of path meets a symbolic link."""
    fd = _libc.syscall(
        _SYS_OPENAT2, _AT_FDCWD, os.fsencode(path), _OPEN_WITHOUT_LINKS, ctypes.c_long(len(_OPEN_WITHOUT_LINKS))
    )
    if fd < 0:
        return ctypes.get_errno() not in (errno.ENOENT, errno.ENOTDIR, errno.EACCES, errno.ENAMETOOLONG)
    os.close(fd)
    return False


def call_ptrace(request: int, pid: int, address: int, data: int) -> None:
    if _libc.ptrace(request, pid, address, data) < 0:
        raise _build_error("ptrace")


def read_registers(pid: int) -> list[int]:
    call_ptrace(_PTRACE_GETREGS, pid, 0, _REGISTERS_ADDRESS)
    return _REGISTERS.tolist()


def write_registers(pid: int, registers: list[int]) -> None:
    buffer = array("q", registers)
    call_ptrace(_PTRACE_SETREGS, pid, 0, get_address(buffer))


def is_native_call(registers: list[int]) -> bool:
    return registers[CS] == NATIVE_CODE_SEGMENT


def read_memory(pid: int, address: int, size: int) -> bytes:
    """Return size bytes, which are zeros from the first unmapped page on."""
    buffer = array("B", bytes(size))
    local, remote = _VECTOR.pack(get_address(buffer), size), _VECTOR.pack(address, size)
    if _libc.process_vm_readv(pid, local, 1, remote, 1, 0) < 0:
        raise _build_error("process_vm_readv")
    return buffer.tobytes()


def read_path(pid: int, address: int) -> str:
    if (size := _libc.process_vm_readv(pid, _PATH_VECTOR, 1, _VECTOR.pack(address, _MAX_PATH_BYTES), 1, 0)) < 0:
        raise _build_error("process_vm_readv")
    _PATH[size] = b"\0"
    return os.fsdecode(_PATH.value)


def copy_descriptor(pid: int, fd: int) -> int:
    """Return a duplicate of the descriptor fd of the process pid."""
    pid_fd = _call_libc("syscall", _SYS_PIDFD_OPEN, pid, 0)
    try:
        return _call_libc("syscall", _SYS_PIDFD_GETFD, pid_fd, fd, 0)
    finally:
        os.close(pid_fd)


def read_directory(fd: int, call_number: int) -> bytes:
    """Return the next entries, in the format of getdents or getdents64."""
    buffer = array("B", bytes(1 << 15))
    return buffer[: _call_libc("syscall", call_number, fd, get_address(buffer), len(buffer))].tobytes()


def read_process_file(pid: int, name: str) -> str:
    with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
        return os.fsdecode(file.readall())
