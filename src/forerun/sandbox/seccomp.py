"""Builds the seccomp filters that pass some of a command's system calls to its supervisor."""

import errno
import os
import signal
import struct
from collections.abc import Iterable

from forerun.sandbox.linux import PR_SET_DUMPABLE, R8, R10, RDI, RDX, RSI

AUDIT_ARCHITECTURES = {"x86_64": 0xC000_003E, "aarch64": 0xC000_00B7}
_MACHINE = os.uname().machine
IS_SUPPORTED = _MACHINE in AUDIT_ARCHITECTURES
SECCOMP_NUMBER = 317 if _MACHINE == "x86_64" else 277

_LOAD, _AND, _JUMP_IF_EQUAL, RETURN = 0x20, 0x54, 0x15, 0x06
_ALLOW, NOTIFY, _ERRNO = 0x7FFF_0000, 0x7FC0_0000, 0x0005_0000
_REFUSE = _ERRNO | errno.ENOSYS
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET = 0, 4  # In struct seccomp_data.
OWN_CALL_TAG, _TAG_OFFSET = 0x666F_7265, 48  # As the fifth argument, it exempts the supervisor's own fallocate.

# By name: the numbers on x86-64, ARM64, i386 and 32-bit ARM, and the filter's action.
_SYSTEM_CALLS = {
    "sysinfo": (99, 179, None, None, NOTIFY),
    "sched_getaffinity": (204, 123, 242, 242, NOTIFY),
    "fallocate": (285, 47, None, None, NOTIFY),  # Only without CAN_TRACE.
    "sched_setaffinity": (203, 122, 241, 241, _ERRNO),  # Succeeds. Every command would bind threads to the same cores.
    # The commands of a launcher share a user namespace, and so would share its keyrings.
    "add_key": (248, 217, 286, 309, _REFUSE),
    "request_key": (249, 218, 287, 310, _REFUSE),
    "keyctl": (250, 219, 288, 311, _REFUSE),
    "io_uring_setup": (425, 425, 425, 425, _REFUSE),  # Its writes could outlast the command's last process.
}
_COLUMN = int(_MACHINE == "aarch64")
CALL_NUMBERS = {name: fields[1] if _COLUMN else fields[0] for name, fields in _SYSTEM_CALLS.items()}
ANSWERED_CALLS = (CALL_NUMBERS["sysinfo"], CALL_NUMBERS["sched_getaffinity"])

CAN_TRACE = _MACHINE == "x86_64"  # The numbers below are those of x86-64.
# By number: whether a directory's descriptor precedes the path, the register with the AT_ flags, and whether the call
# otherwise follows a link in the last component.
PATH_CALLS: dict[int, tuple[bool, int | None, bool]] = {
    **dict.fromkeys((2, 4, 21, 59, 80), (False, None, True)),  # open, stat, access, execve, chdir.
    **dict.fromkeys((161, 165), (False, None, True)),  # chroot, and the source of mount.
    **dict.fromkeys((6, 89), (False, None, False)),  # lstat, readlink.
    **dict.fromkeys((257, 269, 322, 428, 437), (True, None, True)),  # openat, faccessat, execveat, open_tree, openat2.
    **dict.fromkeys((262, 439), (True, R10, True)),  # newfstatat, faccessat2.
    267: (True, None, False),  # readlinkat.
    332: (True, RDX, True),  # statx.
}
EXECUTING_CALLS = (59, 322)
LISTING_CALLS = (78, 217)  # getdents, getdents64.
REMAPPING_CALLS = (155, 161, 165, 429)  # After pivot_root, chroot, mount or move_mount, paths name other files.
PTRACE, MOUNT, FSOPEN, OPENAT2 = 101, 165, 430, 437
PRCTL, PR_SET_PDEATHSIG = 157, 1
CLONE, CLONE_UNTRACED = 56, 0x80_0000
_RECORDED_CALLS = sorted({*PATH_CALLS, *LISTING_CALLS, *REMAPPING_CALLS, FSOPEN})
# Those calls by their numbers on i386, where the paths and flags are the same arguments.
I386_CALLS = {
    5: 2,
    11: 59,
    12: 80,
    21: 165,
    26: 101,
    33: 21,
    61: 161,
    85: 89,
    89: 78,
    106: 4,
    107: 6,
    141: 78,
    195: 4,
    196: 6,
    217: 155,
    220: 217,
    295: 257,
    300: 262,
    305: 267,
    307: 269,
    358: 322,
    383: 332,
    **{number: number for number in (428, 429, 430, 437, 439)},
}
RENAMING_CALLS = (82, 264, 316)  # rename, renameat, renameat2.
# These may free disk space: truncate, ftruncate, rmdir, creat, unlink, unlinkat, fallocate, and an open with O_TRUNC.
FALLOCATE = 285
FREEING_CALLS = (76, 77, 84, 85, 87, 263, FALLOCATE, *RENAMING_CALLS)
GETTIMEOFDAY, TIME, CLOCK_GETTIME = 96, 201, 228
_REAL_TIME_CLOCKS = (0, 5)  # CLOCK_REALTIME, CLOCK_REALTIME_COARSE.
FUTEX, FUTEX_WAITV, FUTEX_WAIT, CLOCK_NANOSLEEP, TIMER_SETTIME, TIMERFD_SETTIME = 202, 449, 455, 230, 223, 286
FUTEX_LOCK_PI, FUTEX_OPERATION_MASK, FUTEX_CLOCK_REALTIME = 6, 0x7F, 0x100
# By number, the register with the address of the call's timeout. 242 and 243 are mq_timedsend and mq_timedreceive.
DEADLINE_REGISTERS = {FUTEX: R10, FUTEX_WAITV: R10, FUTEX_WAIT: R8, 242: R8, 243: R8}
DEADLINE_REGISTERS |= dict.fromkeys((CLOCK_NANOSLEEP, TIMER_SETTIME, TIMERFD_SETTIME), RDX)
STATX = 332
STATUS_REGISTERS = {4: RSI, 5: RSI, 6: RSI, 262: RDX, STATX: R8}  # The results of stat, fstat, lstat and newfstatat.
PIDFD_SEND_SIGNAL = 424
EXIT_THREAD = 60
SIGNALLING_CALLS = (62, 129, PIDFD_SEND_SIGNAL)  # kill, rt_sigqueueinfo. Any thread of the target may take the signal.
_THREAD_SIGNAL_REGISTERS = {200: RSI, 234: RDX, 297: RDX}  # tkill, tgkill, rt_tgsigqueueinfo.
SIGNAL_REGISTERS = dict.fromkeys(SIGNALLING_CALLS, RSI) | _THREAD_SIGNAL_REGISTERS
SIGACTION, ALARM, SETITIMER, TIMER_CREATE = 13, 37, 38, 222
TIMER_CALLS = (ALARM, SETITIMER, TIMER_CREATE)
TIMER_SIGNALS = (signal.SIGALRM, signal.SIGVTALRM, signal.SIGPROF)  # By the first argument of setitimer.
_CLOSE = 3
CLOSED_FD_REGISTERS = {_CLOSE: RDI, 33: RSI, 292: RSI}  # dup2, dup3.
CLOSING_CALLS = (*CLOSED_FD_REGISTERS, 436, *EXECUTING_CALLS)  # close_range.
# The variants of write, sendfile, splice and copy_file_range.
WRITTEN_FD_REGISTERS = {**dict.fromkeys((1, 18, 20, 296, 328, 40), RDI), 275: RDX, 326: RDX}
_TRACED_FD_LIMIT = 1024  # Some programs close every descriptor below RLIMIT_NOFILE, which may be over a million.
WRITING_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_TRUNC
OPEN_FLAGS_REGISTERS = {2: RSI, 257: RDX}
_JUMP_IF_AT_LEAST, _JUMP_IF_SET, TRACE, _X32_CALL_BIT = 0x35, 0x45, 0x7FF0_0000, 0x4000_0000
_ARGUMENT_OFFSETS = {RDI: 16, RSI: 24, RDX: 32}

# (operation, skip if true, skip if false, operand) of classic BPF.
_Instruction = tuple[int, int, int, int]


def _list_fallocate_rules() -> list[_Instruction]:
    """They notify the supervisor of a native fallocate, unless it is the supervisor's own."""
    return [
        *((_JUMP_IF_EQUAL, 0, 4, CALL_NUMBERS["fallocate"]), (_LOAD, 0, 0, _TAG_OFFSET)),
        *((_JUMP_IF_EQUAL, 0, 1, OWN_CALL_TAG), (RETURN, 0, 0, _ALLOW), (RETURN, 0, 0, NOTIFY)),
    ]


def build_fallocate_filter() -> bytes:
    """For an unconfined command without a tracer."""
    rules = [(_LOAD, 0, 0, _NUMBER_OFFSET), *_list_fallocate_rules()]
    test = (_JUMP_IF_EQUAL, 0, len(rules), AUDIT_ARCHITECTURES[_MACHINE])
    return _encode_instructions([(_LOAD, 0, 0, _ARCHITECTURE_OFFSET), test, *rules, (RETURN, 0, 0, _ALLOW)])


def build_filter(has_memory_limit: bool, can_notify: bool = True) -> bytes:
    """Without can_notify, the filter only refuses calls."""

    def list_rules(column: int) -> list[_Instruction]:
        instructions = [
            (_LOAD, 0, 0, _NUMBER_OFFSET),
            (_JUMP_IF_AT_LEAST, 0, 1, _X32_CALL_BIT),
            (RETURN, 0, 0, _REFUSE),
        ]
        for name, (*numbers, action) in _SYSTEM_CALLS.items():
            is_needed = (can_notify or action == _REFUSE) and (has_memory_limit or name != "sysinfo")
            is_needed &= not (CAN_TRACE and name == "fallocate")
            if is_needed and (number := numbers[column]) is not None:
                rules = [(_JUMP_IF_EQUAL, 0, 1, number), (RETURN, 0, 0, action)]
                instructions += _list_fallocate_rules() if name == "fallocate" else rules
        return [*instructions, (RETURN, 0, 0, _ALLOW)]

    native_rules = list_rules(_COLUMN)
    test = (_JUMP_IF_EQUAL, 0, len(native_rules), AUDIT_ARCHITECTURES[_MACHINE])
    return _encode_instructions([(_LOAD, 0, 0, _ARCHITECTURE_OFFSET), test, *native_rules, *list_rules(_COLUMN + 2)])


def _list_timer_rules(action: int) -> list[_Instruction]:
    """action applies to TIMER_CALLS, and to a sigaction of one of TIMER_SIGNALS."""
    act = (RETURN, 0, 0, action)
    signal_rules = [each for number in TIMER_SIGNALS for each in ((_JUMP_IF_EQUAL, 0, 1, number), act)]
    signal_rules = [(_LOAD, 0, 0, _ARGUMENT_OFFSETS[RDI]), *signal_rules, (RETURN, 0, 0, _ALLOW)]
    call_rules = [each for number in TIMER_CALLS for each in ((_JUMP_IF_EQUAL, 0, 1, number), act)]
    return [*call_rules, (_JUMP_IF_EQUAL, 0, len(signal_rules), SIGACTION), *signal_rules]


def _list_kill_rules(action: int) -> list[_Instruction]:
    """action applies to the calls other than SIGNALLING_CALLS that can end another process."""
    conditions = [(number, register, int(signal.SIGKILL)) for number, register in _THREAD_SIGNAL_REGISTERS.items()]
    instructions: list[_Instruction] = []
    for number, register, value in [*conditions, (PRCTL, RDI, PR_SET_PDEATHSIG)]:
        instructions += [(_JUMP_IF_EQUAL, 0, 4, number), (_LOAD, 0, 0, _ARGUMENT_OFFSETS[register])]
        instructions += [(_JUMP_IF_EQUAL, 0, 1, value), (RETURN, 0, 0, action), (RETURN, 0, 0, _ALLOW)]
    return instructions


def _build_trace_filter(records_paths: bool) -> bytes:
    """With records_paths it also stops every call of another ABI."""
    calls = (
        *FREEING_CALLS,
        *SIGNALLING_CALLS,
        *(_RECORDED_CALLS if records_paths else ()),
    )
    allow, trace = (RETURN, 0, 0, _ALLOW), (RETURN, 0, 0, TRACE)
    instructions = [
        *((_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_JUMP_IF_EQUAL, 1, 0, AUDIT_ARCHITECTURES["x86_64"])),
        trace if records_paths else allow,
        *((_LOAD, 0, 0, _NUMBER_OFFSET), (_JUMP_IF_AT_LEAST, 0, 1, _X32_CALL_BIT), trace),
    ]
    for number in calls:
        instructions += [(_JUMP_IF_EQUAL, 0, 1, number), trace]
    instructions += _list_timer_rules(TRACE) + _list_kill_rules(TRACE)
    for number, register in OPEN_FLAGS_REGISTERS.items():
        instructions += [(_JUMP_IF_EQUAL, 0, 4, number), (_LOAD, 0, 0, _ARGUMENT_OFFSETS[register])]
        instructions += [(_JUMP_IF_SET, 0, 1, os.O_TRUNC), trace, allow]
    return _encode_instructions([*instructions, allow])


def build_unconfined_filter(calls: Iterable[int], action: int) -> bytes:
    """action applies to calls, to a clone with CLONE_UNTRACED, and to every 32-bit call."""
    act = (RETURN, 0, 0, action)
    instructions = [(_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_JUMP_IF_EQUAL, 1, 0, AUDIT_ARCHITECTURES["x86_64"]), act]
    instructions.append((_LOAD, 0, 0, _NUMBER_OFFSET))
    for number in calls:
        instructions += [(_JUMP_IF_EQUAL, 0, 1, number), act]
    instructions += _list_timer_rules(action) + _list_kill_rules(action)
    instructions += [(_JUMP_IF_EQUAL, 0, 3, CLONE), (_LOAD, 0, 0, _ARGUMENT_OFFSETS[RDI])]
    return _encode_instructions([*instructions, (_JUMP_IF_SET, 0, 1, CLONE_UNTRACED), act, (RETURN, 0, 0, _ALLOW)])


def build_closing_filter() -> bytes:
    """It stops the native CLOSING_CALLS. From descriptor _TRACED_FD_LIMIT on, it stops writes instead of close."""
    allow, trace = (RETURN, 0, 0, _ALLOW), (RETURN, 0, 0, TRACE)
    instructions = [(_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_JUMP_IF_EQUAL, 1, 0, AUDIT_ARCHITECTURES["x86_64"]), allow]
    instructions.append((_LOAD, 0, 0, _NUMBER_OFFSET))
    instructions += [(_JUMP_IF_EQUAL, 0, 4, _CLOSE), (_LOAD, 0, 0, _ARGUMENT_OFFSETS[RDI])]
    instructions += [(_JUMP_IF_AT_LEAST, 0, 1, _TRACED_FD_LIMIT), allow, trace]
    for number, register in WRITTEN_FD_REGISTERS.items():
        instructions += [(_JUMP_IF_EQUAL, 0, 4, number), (_LOAD, 0, 0, _ARGUMENT_OFFSETS[register])]
        instructions += [(_JUMP_IF_AT_LEAST, 0, 1, _TRACED_FD_LIMIT), trace, allow]
    for number in CLOSING_CALLS:
        instructions += [(_JUMP_IF_EQUAL, 0, 1, number), trace]
    return _encode_instructions([*instructions, allow])


def _build_dumpable_filter() -> bytes:
    """It makes PR_SET_DUMPABLE succeed without effect, because the tracer could no longer read the caller's paths."""
    return _encode_instructions(
        [
            *((_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_JUMP_IF_EQUAL, 0, 5, AUDIT_ARCHITECTURES["x86_64"])),
            *((_LOAD, 0, 0, _NUMBER_OFFSET), (_JUMP_IF_EQUAL, 0, 3, PRCTL)),
            *((_LOAD, 0, 0, _ARGUMENT_OFFSETS[RDI]), (_JUMP_IF_EQUAL, 0, 1, PR_SET_DUMPABLE)),
            *((RETURN, 0, 0, _ERRNO), (RETURN, 0, 0, _ALLOW)),
        ]
    )


def build_clock_filter() -> bytes:
    """It stops the calls that read the time of day or a file's times, and those that may have an absolute deadline."""
    allow, trace = (RETURN, 0, 0, _ALLOW), (RETURN, 0, 0, TRACE)
    calls = sorted({GETTIMEOFDAY, TIME, *STATUS_REGISTERS, *DEADLINE_REGISTERS} - {FUTEX})
    return _encode_instructions(
        [
            *((_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_JUMP_IF_EQUAL, 1, 0, AUDIT_ARCHITECTURES["x86_64"]), allow),
            (_LOAD, 0, 0, _NUMBER_OFFSET),
            *(each for number in calls for each in ((_JUMP_IF_EQUAL, 0, 1, number), trace)),
            *((_JUMP_IF_EQUAL, 0, 6, FUTEX), (_LOAD, 0, 0, _ARGUMENT_OFFSETS[RSI])),
            *((_JUMP_IF_SET, 2, 0, FUTEX_CLOCK_REALTIME), (_AND, 0, 0, FUTEX_OPERATION_MASK)),
            *((_JUMP_IF_EQUAL, 0, 1, FUTEX_LOCK_PI), trace, allow),
            *((_JUMP_IF_EQUAL, 1, 0, CLOCK_GETTIME), allow, (_LOAD, 0, 0, _ARGUMENT_OFFSETS[RDI])),
            *(each for clock in _REAL_TIME_CLOCKS for each in ((_JUMP_IF_EQUAL, 0, 1, clock), trace)),
            allow,
        ]
    )


def _encode_instructions(instructions: list[_Instruction]) -> bytes:
    return b"".join(struct.pack("HBBI", *instruction) for instruction in instructions)


DUMPABLE_FILTER = _build_dumpable_filter()
TRACE_FILTERS = {records_paths: _build_trace_filter(records_paths) for records_paths in (False, True)}
