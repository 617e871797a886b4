"""Lets a command with "network": true read the state of its test, whose files the sandbox hides."""

import itertools
import socket
from contextlib import suppress
from threading import Thread


def serve_value(get_value):
    """Return a bash expansion whose every evaluation gives get_value(). Its server ends with this process."""
    listener = socket.create_server(("127.0.0.1", 0))

    def answer_connections():
        while True:
            with suppress(ConnectionError), listener.accept()[0] as connection:
                connection.sendall(str(get_value()).encode())

    Thread(target=answer_connections, daemon=True).start()
    return f"$(cat < /dev/tcp/127.0.0.1/{listener.getsockname()[1]})"


def serve_counter():
    """Return a bash expansion that gives 1, then 2, and so on, across executions."""
    return serve_value(itertools.count(1).__next__)


def build_gate_test(path):
    """Return a bash condition that holds while path exists on the host."""
    return f'test "{serve_value(path.exists)}" = True'


def build_gate_wait(path):
    """Return a bash statement that blocks until path exists on the host."""
    return f"until {build_gate_test(path)}; do sleep 0.1; done"
