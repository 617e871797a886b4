"""Shows a traced command an earlier time of day. See journal/bugs/loss-committed-intermediate-with-date.md."""

import errno
import struct
import time

from forerun.worker.command.launcher import linux
from forerun.worker.command.launcher.linux import ORIG_RAX, RAX, RDI, RSI
from forerun.worker.command.launcher.seccomp import CLOCK_GETTIME, GETTIMEOFDAY, TIME

_RSP = 19
_WORD_BYTES = 8
_AT_NULL, _AT_IGNORE, _AT_SYSINFO_EHDR = 0, 1, 33


class ShiftedClock:
    """Runs from start_time on. Monotonic clocks and the times of files are unchanged."""

    def __init__(self, start_time: float) -> None:
        self._offset_ns = int(start_time * 1e9) - time.time_ns()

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


def _read_word(pid: int, address: int) -> int:
    return int.from_bytes(linux.read_memory(pid, address, _WORD_BYTES), "little")
