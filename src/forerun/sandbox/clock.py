"""Shows a traced command an earlier time of day. See journal/bugs/loss-committed-intermediate-with-date.md."""

import ctypes
import errno
import re
import struct
import time

from forerun.sandbox import linux, seccomp
from forerun.sandbox.linux import ORIG_RAX, R8, RAX, RDI, RSI
from forerun.sandbox.seccomp import CLOCK_GETTIME, GETTIMEOFDAY, TIME

_R9, _RSP = 8, 19
_WORD_BYTES = 8
_AT_NULL, _AT_IGNORE, _AT_SYSINFO_EHDR = 0, 1, 33
_CLOCK_REALTIME_COARSE = 5  # Linux dates files by it.
_MAX_STOP_S = 0.005  # On a busy host, the tracer and then the thread may each wait for a time slice.
_PTRACE_POKEDATA = 5
_TIMER_ABSTIME = 1
_FUTEX_ABSOLUTE_WAITS = (9, 11, 13)  # FUTEX_WAIT_BITSET, FUTEX_WAIT_REQUEUE_PI, FUTEX_LOCK_PI2.
_RED_ZONE_BYTES = 128  # A function may keep data this far below its stack pointer.
_TIMESPEC, _FILE_TIME = struct.Struct("qq"), struct.Struct("qI")
_STAT_TIME_OFFSETS, _STATX_TIME_OFFSETS = (72, 88, 104), (64, 80, 96, 112)


class ShiftedClock:
    """Runs from start_time on. It also applies to absolute deadlines and new files, but not to monotonic clocks."""

    def __init__(self, start_time: float) -> None:
        self.max_delay_s = 0.0  # What the stops for this clock may have cost the command. Its timeout excludes that.
        self._offset_ns = int(start_time * 1e9) - time.time_ns()
        self._real_start_ns = time.clock_gettime_ns(_CLOCK_REALTIME_COARSE)
        self._entry_registers: dict[int, list[int]] = {}  # By thread, between start_call and finish_call.

    def __contains__(self, pid: int) -> bool:
        return pid in self._entry_registers

    def hide_vdso(self, pid: int) -> None:
        """Make a program that has just been loaded read clocks with system calls."""
        if not linux.is_native_call(registers := linux.read_registers(pid)):
            return
        address = registers[_RSP] + _WORD_BYTES * (_read_word(pid, registers[_RSP]) + 2)  # After argc and argv.
        while _read_word(pid, address):
            address += _WORD_BYTES
        address += _WORD_BYTES  # The auxiliary vector follows the environment.
        while (key := _read_word(pid, address)) != _AT_NULL:
            if key == _AT_SYSINFO_EHDR:
                linux.write_memory(pid, address, struct.pack("Q", _AT_IGNORE))
            address += 2 * _WORD_BYTES

    def answer_call(self, pid: int) -> bool:
        """If the thread is about to read the time of day, skip that call, supply its result and return True."""
        registers = linux.read_registers(pid)
        if not linux.is_native_call(registers) or registers[ORIG_RAX] not in (CLOCK_GETTIME, GETTIMEOFDAY, TIME):
            return False
        self.max_delay_s += _MAX_STOP_S
        seconds, nanoseconds = divmod(time.time_ns() + self._offset_ns, 10**9)
        result, fields_by_register = {
            CLOCK_GETTIME: (0, {RSI: [seconds, nanoseconds]}),
            GETTIMEOFDAY: (0, {RDI: [seconds, nanoseconds // 1000], RSI: [0]}),
            TIME: (seconds, {RDI: [seconds]}),
        }[registers[ORIG_RAX]]
        try:
            for register, fields in fields_by_register.items():
                if registers[register]:
                    linux.write_memory(pid, registers[register], struct.pack(f"{len(fields)}q", *fields))
        except OSError:
            result = -errno.EFAULT
        registers[ORIG_RAX], registers[RAX] = -1, result
        linux.write_registers(pid, registers)
        return True

    def start_call(self, pid: int, registers: list[int]) -> bool:
        """Give a call its deadline in real time. If this returns True, call finish_call at the call's exit."""
        number = registers[ORIG_RAX] if linux.is_native_call(registers) else -1
        if number in seccomp.DEADLINE_REGISTERS and _has_time_of_day_deadline(pid, registers):
            self._replace_deadline(pid, registers.copy())
        elif number not in seccomp.STATUS_REGISTERS:
            return False
        self.max_delay_s += 2 * _MAX_STOP_S
        self._entry_registers[pid] = registers
        return True

    def finish_call(self, pid: int) -> None:
        entry, registers = self._entry_registers.pop(pid), linux.read_registers(pid)
        if (register := seccomp.DEADLINE_REGISTERS.get(number := entry[ORIG_RAX])) is not None:
            registers[register] = entry[register]  # The program, and a restart of the call, rely on it.
            linux.write_registers(pid, registers)
        elif registers[RAX] == 0:
            for offset in _STATX_TIME_OFFSETS if number == seccomp.STATX else _STAT_TIME_OFFSETS:
                self._shift_file_time(pid, entry[seccomp.STATUS_REGISTERS[number]] + offset)

    def forget_thread(self, pid: int) -> None:
        self._entry_registers.pop(pid, None)

    def _replace_deadline(self, pid: int, registers: list[int]) -> None:
        """Pass a shifted copy on the stack, because the program may share or reuse its own structure."""
        register = seccomp.DEADLINE_REGISTERS[registers[ORIG_RAX]]
        has_interval = registers[ORIG_RAX] in (seccomp.TIMER_SETTIME, seccomp.TIMERFD_SETTIME)
        offset = _TIMESPEC.size * has_interval
        data = linux.read_memory(pid, registers[register], offset + _TIMESPEC.size)
        seconds, nanoseconds = _TIMESPEC.unpack_from(data, offset)
        if (seconds, nanoseconds) <= (0, 0) or not 0 <= nanoseconds < 10**9:  # It is invalid, or disarms a timer.
            return
        seconds, nanoseconds = divmod(max(seconds * 10**9 + nanoseconds - self._offset_ns, 1), 10**9)
        registers[register] = registers[_RSP] - _RED_ZONE_BYTES - len(data)
        data = data[:offset] + _TIMESPEC.pack(min(seconds, 2**63 - 1), nanoseconds)
        for index, (word,) in enumerate(struct.iter_unpack("q", data)):  # Unlike write_memory, this grows the stack.
            linux.call_ptrace(_PTRACE_POKEDATA, pid, registers[register] + index * _WORD_BYTES, word)
        linux.write_registers(pid, registers)

    def _shift_file_time(self, pid: int, address: int) -> None:
        seconds, nanoseconds = _FILE_TIME.unpack(linux.read_memory(pid, address, _FILE_TIME.size))
        if self._real_start_ns <= (time_ns := seconds * 10**9 + nanoseconds) <= time.time_ns():
            linux.write_memory(pid, address, _FILE_TIME.pack(*divmod(time_ns + self._offset_ns, 10**9)))


def _has_time_of_day_deadline(pid: int, registers: list[int]) -> bool:
    """registers are those at the entry of one of seccomp.DEADLINE_REGISTERS."""
    number, first_argument, flags = registers[ORIG_RAX], ctypes.c_int(registers[RDI]).value, registers[RSI]
    if not registers[seccomp.DEADLINE_REGISTERS[number]]:
        return False
    match number:
        case seccomp.FUTEX if flags & seccomp.FUTEX_CLOCK_REALTIME:
            return flags & seccomp.FUTEX_OPERATION_MASK in _FUTEX_ABSOLUTE_WAITS
        case seccomp.FUTEX:
            return flags & seccomp.FUTEX_OPERATION_MASK == seccomp.FUTEX_LOCK_PI
        case seccomp.FUTEX_WAITV | seccomp.FUTEX_WAIT:
            return ctypes.c_int(registers[R8 if number == seccomp.FUTEX_WAITV else _R9]).value == time.CLOCK_REALTIME
        case seccomp.CLOCK_NANOSLEEP | seccomp.TIMER_SETTIME | seccomp.TIMERFD_SETTIME if not flags & _TIMER_ABSTIME:
            return False
        case seccomp.CLOCK_NANOSLEEP:
            return first_argument == time.CLOCK_REALTIME
        case seccomp.TIMER_SETTIME:
            timers = re.findall(r"(?ms)^ID: (\d+)$.*?^ClockID: (-?\d+)$", linux.read_process_file(pid, "timers"))
            return (str(first_argument), str(time.CLOCK_REALTIME)) in timers
        case seccomp.TIMERFD_SETTIME:
            return f"\nclockid: {time.CLOCK_REALTIME}\n" in linux.read_process_file(pid, f"fdinfo/{first_argument}")
    return True


def _read_word(pid: int, address: int) -> int:
    return int.from_bytes(linux.read_memory(pid, address, _WORD_BYTES), "little")
