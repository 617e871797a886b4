"""Builds the seccomp filter that refuses some of a command's system calls, and stops it at a few others."""

import errno
import os
import signal
import struct
from typing import NamedTuple

from forerun.sandbox.linux import PR_SET_DUMPABLE

# The numbers of system calls on x86-64.
READ, OPEN, CLOSE, SIGACTION, DUP2, ALARM, SETITIMER, EXECVE, KILL = 0, 2, 3, 13, 33, 37, 38, 59, 62
TRUNCATE, FTRUNCATE, RENAME, RMDIR, CREAT, UNLINK, SYSINFO = 76, 77, 82, 84, 85, 87, 99
SIGTIMEDWAIT, SIGQUEUEINFO, PRCTL, TKILL, SCHED_SETAFFINITY, SCHED_GETAFFINITY = 128, 129, 157, 200, 203, 204
TIMER_CREATE, TGKILL, ADD_KEY, REQUEST_KEY, KEYCTL, OPENAT, UNLINKAT = 222, 234, 248, 249, 250, 257, 263
RENAMEAT, SIGNALFD, FALLOCATE, SIGNALFD4, DUP3, TGSIGQUEUEINFO, RENAMEAT2 = 264, 282, 285, 289, 292, 297, 316
EXECVEAT, RSEQ, PIDFD_SEND_SIGNAL, IO_URING_SETUP, CLOSE_RANGE, OPENAT2 = 322, 334, 424, 425, 436, 437
MEMFD_CREATE = 319
GETDENTS, GETDENTS64 = LISTING_CALLS = 78, 217

RENAMING_CALLS = (RENAME, RENAMEAT, RENAMEAT2)
SIZE_CALLS = (SCHED_GETAFFINITY, SYSINFO)
CLOSING_CALLS = (CLOSE, DUP2, DUP3, CLOSE_RANGE, EXECVE, EXECVEAT)
TIMER_CALLS = (ALARM, SETITIMER, TIMER_CREATE)
TIMER_SIGNALS = (signal.SIGALRM, signal.SIGVTALRM, signal.SIGPROF)  # By the first argument of setitimer.
PR_SET_PDEATHSIG = 1
X86_64 = 0xC000_003E  # The architecture of a native call.
TMPFILE_FLAG = os.O_TMPFILE & ~os.O_DIRECTORY

_X32_CALL_BIT = 0x4000_0000
_LOAD, _JUMP, _IF_EQUAL, _IF_AT_LEAST, _IF_SET, _RETURN = 0x20, 0x05, 0x15, 0x35, 0x45, 0x06
_ALLOW, _STOP, _NOTIFY, _SKIP = 0x7FFF_0000, 0x7FF0_0000, 0x7FC0_0000, 0x0005_0000  # A skipped call returns 0.
_REFUSE = _SKIP | errno.ENOSYS
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16  # In struct seccomp_data.

_Instruction = tuple[int, int, int, int]  # (operation, skip if true, skip if false, operand) of classic BPF.


class _Rule(NamedTuple):
    number: int
    i386_numbers: tuple[int, ...]
    action: int = _STOP
    conditions: tuple[tuple[int, int, int], ...] = ()  # Each is (argument index, jump, operand). All must hold.


_RULES = (
    # Calls that may free space or be refused it, or that rename a directory.
    _Rule(OPEN, (5,), conditions=((1, _IF_SET, os.O_TRUNC | TMPFILE_FLAG),)),
    _Rule(OPENAT, (295,), conditions=((2, _IF_SET, os.O_TRUNC | TMPFILE_FLAG),)),
    *(_Rule(OPENAT2, (437,)), _Rule(CREAT, (8,)), _Rule(TRUNCATE, (92, 193)), _Rule(FTRUNCATE, (93, 194))),
    *(_Rule(UNLINK, (10,)), _Rule(UNLINKAT, (301,)), _Rule(RMDIR, (40,)), _Rule(FALLOCATE, (324,))),
    *(_Rule(RENAME, (38,)), _Rule(RENAMEAT, (302,)), _Rule(RENAMEAT2, (353,))),
    # Calls that cause a signal, or take one without its delivery.
    *(_Rule(KILL, (37,)), _Rule(TKILL, (238,)), _Rule(PIDFD_SEND_SIGNAL, (424,))),
    *(_Rule(SIGQUEUEINFO, (178,)), _Rule(TGSIGQUEUEINFO, (335,))),
    _Rule(TGKILL, (270,), conditions=((2, _IF_EQUAL, signal.SIGKILL),)),
    _Rule(PRCTL, (172,), conditions=((0, _IF_EQUAL, PR_SET_PDEATHSIG),)),
    *(_Rule(SIGTIMEDWAIT, (177, 421)), _Rule(SIGNALFD, (321,)), _Rule(SIGNALFD4, (327,))),
    *(_Rule(number, ()) for number in TIMER_CALLS),
    *(_Rule(SIGACTION, (), conditions=((0, _IF_EQUAL, each), (1, _IF_AT_LEAST, 1))) for each in TIMER_SIGNALS),
    _Rule(MEMFD_CREATE, (356,)),  # From then on, samples of memory search the descriptors.
    # The machine's size.
    _Rule(SCHED_GETAFFINITY, (242,)),
    _Rule(SCHED_SETAFFINITY, (241,), _SKIP),  # Every command would bind its threads to the same cores.
    _Rule(RSEQ, (386,), _REFUSE),  # Its users index arrays of the task's size by the host's processor number.
    # The tracer could no longer read the caller's memory.
    _Rule(PRCTL, (172,), _SKIP, ((0, _IF_EQUAL, PR_SET_DUMPABLE),)),
    # The commands of a launcher share a user namespace, and so would share its keyrings.
    *(_Rule(ADD_KEY, (286,), _REFUSE), _Rule(REQUEST_KEY, (287,), _REFUSE), _Rule(KEYCTL, (288,), _REFUSE)),
    _Rule(IO_URING_SETUP, (425,), _REFUSE),  # Its writes could outlast the command's last process.
)
_MEMORY_RULES = (_Rule(SYSINFO, (116,)),)
_LISTING_RULES = tuple(_Rule(number, ()) for number in LISTING_CALLS)
_CLOSING_RULES = tuple(_Rule(*each) for each in zip(CLOSING_CALLS, zip((6, 63, 330, 436, 11, 358)), strict=True))
# By the number on i386, that on x86-64.
NATIVE_NUMBERS = {
    number: rule.number for rule in (*_RULES, *_MEMORY_RULES, *_CLOSING_RULES) for number in rule.i386_numbers
}


def _compile_rule(rule: _Rule, number: int) -> list[_Instruction]:
    """The accumulator holds the call's number before and after these instructions."""
    instructions = [(_RETURN, 0, 0, rule.action)]
    for index, jump, operand in reversed(rule.conditions):
        instructions[:0] = [(_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * index), (jump, 0, len(instructions), operand)]
    if rule.conditions:
        instructions.append((_LOAD, 0, 0, _NUMBER_OFFSET))
    return [(_IF_EQUAL, 0, len(instructions), number), *instructions]


def _build_filter(rules: tuple[_Rule, ...]) -> bytes:
    load_number, allow = (_LOAD, 0, 0, _NUMBER_OFFSET), (_RETURN, 0, 0, _ALLOW)
    native = [each for rule in rules for each in _compile_rule(rule, rule.number)]
    native = [load_number, (_IF_AT_LEAST, 0, 1, _X32_CALL_BIT), (_RETURN, 0, 0, _REFUSE), *native, allow]
    i386 = [each for rule in rules for number in rule.i386_numbers for each in _compile_rule(rule, number)]
    header = [(_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_IF_EQUAL, 1, 0, X86_64), (_JUMP, 0, 0, len(native))]
    return b"".join(struct.pack("HBBI", *each) for each in (*header, *native, load_number, *i386, allow))


def build_shell_filter(has_memory_limit: bool) -> bytes:
    """It notifies a listener of SIZE_CALLS, and needs no tracer."""
    rules = _RULES + _MEMORY_RULES * has_memory_limit
    notifying_rules = [rule._replace(action=_NOTIFY) for rule in rules if rule.number in SIZE_CALLS]
    return _build_filter((*notifying_rules, *(rule for rule in rules if rule.action != _STOP)))


# By whether the command has a memory limit, and whether CLOSING_CALLS and LISTING_CALLS stop.
FILTERS = {
    (has_limit, stops_closing, stops_listing): _build_filter(
        _RULES + _MEMORY_RULES * has_limit + _CLOSING_RULES * stops_closing + _LISTING_RULES * stops_listing
    )
    for stops_listing in (False, True)
    for has_limit in (False, True)
    for stops_closing in (False, True)
}
