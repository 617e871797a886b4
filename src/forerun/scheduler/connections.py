"""Connections that are known by the name in their first message."""

import logging
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from msgspec import msgpack

from forerun.messages.peer import PeerHello
from forerun.messages.worker import Hello
from forerun.net.connection import Connection
from forerun.net.reader_set import ReaderSet

HelloT = TypeVar("HelloT", bound=Hello | PeerHello)

logger = logging.getLogger(__name__)


class NamedConnections(Generic[HelloT]):
    """Keeps one connection per name. A new one replaces the old, and on_close always precedes the next on_open."""

    def __init__(
        self,
        decoder: "msgpack.Decoder[Any]",
        hello_type: type[HelloT],
        on_open: Callable[[HelloT], None],
        on_frame: Callable[[str, list[Any]], None],
        on_close: Callable[[str], None],
        allowed_names: set[str] | None = None,
        readers: ReaderSet | None = None,
    ) -> None:
        self.by_name: dict[str, Connection] = {}
        self._decoder = decoder
        self._hello_type = hello_type
        self._on_open = on_open
        self._on_frame = on_frame
        self._on_close = on_close
        self._allowed_names = allowed_names
        self._readers = readers

    def set_allowed_names(self, names: set[str]) -> None:
        self._allowed_names = names
        for name in self.by_name.keys() - names:
            self.by_name[name].close(f"{name} is no longer a member")
            self._remove_connection(name, self.by_name[name])

    def accept_connection(self, connection: Connection) -> None:
        on_frame, on_close = self._create_handlers(connection, is_resumed=False)
        connection.start(self._decoder, on_frame, on_close, max_frame_bytes=None, readers=self._readers)

    def resume_connection(self, connection: Connection) -> None:
        """Take over a started connection. The frames before its next hello were meant for its previous handlers."""
        connection.set_handlers(*self._create_handlers(connection, is_resumed=True))

    def _create_handlers(
        self, connection: Connection, is_resumed: bool
    ) -> tuple[Callable[[list[Any]], None], Callable[[], None]]:
        name: str | None = None

        def receive_frame(messages: list[Any]) -> None:
            nonlocal name
            if name is None:
                if not (messages and isinstance(hello := messages.pop(0), self._hello_type)):
                    if not is_resumed:
                        connection.close(f"the first message is not a {self._hello_type.__name__}")
                    return None
                if self._allowed_names is not None and hello.name not in self._allowed_names:
                    return connection.close(f"unexpected peer name {hello.name!r}")
                name = hello.name
                if previous := self.by_name.get(name):
                    logger.warning(
                        "%s connected from %s, replacing its connection from %s; node names must be unique",
                        name,
                        connection.peer_address,
                        previous.peer_address,
                    )
                    previous.close(f"another connection has the name {name!r}")
                    self._remove_connection(name, previous)
                self._on_open(hello)
                self.by_name[name] = connection
            self._on_frame(name, messages)

        return receive_frame, lambda: self._remove_connection(name, connection)

    def _remove_connection(self, name: str | None, connection: Connection) -> None:
        if name is not None and self.by_name.get(name) is connection:
            del self.by_name[name]
            self._on_close(name)
