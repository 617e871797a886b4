"""A scheduler's listening socket and its workers' connections, which outlast a cold start of the stores.

Every scheduler then restarts at once. New TLS handshakes with all workers would take longer than the rest of the
recovery, and the executions of the workers that connect last would be duplicated (journal/cold-start-of-schedulers.md).
"""

from collections.abc import Iterator
from contextlib import contextmanager
from weakref import WeakSet

from forerun.messages.worker import Hello, RestartSession
from forerun.net.connection import Connection
from forerun.net.listener import Acceptors, Listener
from forerun.net.reader_set import ReaderSet
from forerun.net.tls import Credentials, Role
from forerun.scheduler.connections import NamedConnections


class SchedulerEndpoint:
    def __init__(self, address: str, credentials: Credentials) -> None:
        acceptors = dict.fromkeys((Role.WORKER, Role.SCHEDULER, Role.CLIENT), self._accept_connection)
        self._listener = Listener(address, credentials, acceptors)
        self.worker_readers = ReaderSet()
        self._acceptors: Acceptors = {}  # Empty between two incarnations.
        self._connections = WeakSet[Connection]()

    def close(self) -> None:
        self._listener.close()
        self.worker_readers.close()

    def _accept_connection(self, connection: Connection) -> None:
        if self._acceptors:
            self._connections.add(connection)
            self._acceptors[connection.peer_role](connection)
        else:
            connection.close()

    @contextmanager
    def attach_incarnation(self, acceptors: Acceptors, workers: NamedConnections[Hello]) -> Iterator[None]:
        """Within the context, the connections go to acceptors. Only those of workers stay open after it."""
        self._acceptors = acceptors
        for connection in [each for each in self._connections if not each.is_closed]:
            workers.resume_connection(connection)
            connection.send([RestartSession()])
        try:
            yield
        finally:
            self._acceptors = {}
            for connection in set(self._connections).difference(workers.by_name.values()):
                connection.close()
            for connection in workers.by_name.values():
                connection.set_handlers(lambda _: None, None)
