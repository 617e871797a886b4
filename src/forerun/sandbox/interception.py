"""Shows the task's machine size to a debugging shell, which is not traced so that it can run strace or gdb."""

import fcntl
import struct
from contextlib import suppress

from forerun.sandbox import linux, machine_size, seccomp
from forerun.sandbox.protocol import Launch
from forerun.sandbox.transfers import Call

_RECEIVE, _SEND = 0xC050_2100, 0xC018_2101  # SECCOMP_IOCTL_NOTIF_*.
_NOTIFICATION = struct.Struct("QI4xiI8x6Q")  # Id, thread id, call number, architecture, arguments.
_RESPONSE = struct.Struct("QqiI")  # Id, return value, negative errno, flags.
_CONTINUE = 1


class Interceptor:
    """Filters the calling thread and its later children. An intercepted call of that thread blocks until fd closes."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self.fd = linux.install_filter(seccomp.build_shell_filter(launch.memory_mb > 0), has_listener=True)

    def answer_call(self) -> None:
        with suppress(FileNotFoundError, InterruptedError):  # A signal has ended the call.
            notification = fcntl.ioctl(self.fd, _RECEIVE, bytes(_NOTIFICATION.size))
            call_id, pid, number, architecture, *arguments = _NOTIFICATION.unpack(notification)
            is_native = architecture == seccomp.X86_64
            call = Call(number, arguments) if is_native else Call(seccomp.NATIVE_NUMBERS[number], arguments, 4)
            try:
                result = machine_size.answer_call(pid, call, self._launch)
                response = _RESPONSE.pack(call_id, result, min(result, 0), 0)
            except OSError:
                response = _RESPONSE.pack(call_id, 0, 0, _CONTINUE)
            fcntl.ioctl(self.fd, _SEND, response)
