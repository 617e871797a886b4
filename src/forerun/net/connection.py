"""An established, authenticated connection that carries framed messages. See dialer.py and listener.py.

This is the hot path of schedulers and workers. It drives the socket and the TLS session directly instead of through
an asyncio transport: one send system call for a frame, and one recv for all frames that have arrived
(journal/transport.md).
"""

import asyncio
import logging
import socket
import ssl
from collections import deque
from collections.abc import Callable
from functools import cached_property
from typing import Any, TypeVar, cast

from msgspec import DecodeError, msgpack

from forerun.errors import InvalidInputError
from forerun.net.access import identify_peer
from forerun.net.counters import SendCounters, read_send_counters
from forerun.net.framing import (
    MAX_FRAME_BYTES,
    MEMBERSHIP_MARKER,
    FrameParser,
    FrameTooLargeError,
    encode_frame,
    encode_membership_frame,
)
from forerun.net.membership import Membership, MembershipTracker, compute_digest
from forerun.net.reader_set import ReaderSet

T = TypeVar("T")

logger = logging.getLogger(__name__)

_TLS_RECORD_BYTES = 16 << 10
_MAX_ENCRYPTED_RECORD_BYTES = _TLS_RECORD_BYTES + 261
# A MemoryBIO never shrinks, so this bounds the memory that a connection keeps after a large frame.
_SEGMENT_BYTES = 64 << 10
_BATCH_BYTES = 4 * _SEGMENT_BYTES  # Of one system call within a large frame. Each send may wake the peer.
# Bounds the time that one connection holds the event loop.
_MAX_BYTES_PER_EVENT = 1 << 20


class TlsSession:
    """A TLS state machine and its two ciphertext buffers."""

    def __init__(self, context: ssl.SSLContext, server_side: bool) -> None:
        self.incoming = ssl.MemoryBIO()
        self.outgoing = ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_side)


class Connection:
    """Delivers messages in order until it closes. Nothing is received before start()."""

    def __init__(self, sock: socket.socket, session: TlsSession, peer_address: str, tracker: MembershipTracker) -> None:
        self.peer = identify_peer(session.tls)
        self.peer_role = self.peer.role
        self.peer_address = peer_address
        self.tracker = tracker
        self.close_reason = ""
        self.is_closed = False
        self.on_partial_frame: Callable[[], object] | None = None  # Called when bytes arrive that complete no frame.
        self._loop = asyncio.get_running_loop()
        self._readers: asyncio.AbstractEventLoop | ReaderSet = self._loop
        self._socket = sock
        self._incoming = session.incoming
        self._outgoing = session.outgoing
        self._tls = session.tls
        self._unsent = b""  # Ciphertext to send next. The writer callback is registered while this is not empty.
        self._queue: deque[memoryview] = deque()  # Plaintext that follows _unsent.
        self._closed_event = asyncio.Event()
        self._flushed_event = asyncio.Event()
        self._on_close: Callable[[], object] | None = None
        self._peer_digest = b""  # Of the membership record that was last sent or received.

    def share_membership(self, peer_digest: bytes) -> None:
        """From now on, send the tracker's record whenever the peer may lack it."""
        self._peer_digest = peer_digest
        self.tracker.connections.add(self)
        self.apply_membership(self.tracker.membership)

    def apply_membership(self, membership: Membership | None) -> None:
        if self.tracker.digest not in (b"", self._peer_digest):
            self._peer_digest = self.tracker.digest
            self.send_frame(encode_membership_frame(self.tracker.signed))

    def start(
        self,
        decoder: "msgpack.Decoder[T]",
        on_message: Callable[[T], object],
        on_close: Callable[[], object] | None = None,
        max_frame_bytes: int | None = MAX_FRAME_BYTES,
        readers: ReaderSet | None = None,
    ) -> None:
        """Begin to receive. on_close runs exactly once, from the event loop, whichever side closes.

        max_frame_bytes is as in FrameParser.
        """
        self._decode: Callable[[memoryview], Any] = decoder.decode
        self._parser = FrameParser(max_frame_bytes)
        self.set_handlers(on_message, on_close)
        self._readers = readers or self._loop
        if self.is_closed:
            self._loop.call_soon(self._report_close)
        else:
            self._readers.add_reader(self._socket.fileno(), self._receive_segments)
            if self._incoming.pending:  # Frames that arrived together with the end of the handshake.
                self._loop.call_soon(self._receive_early_frames)

    def set_handlers(self, on_message: Callable[[Any], object], on_close: Callable[[], object] | None) -> None:
        """Replace those that start() has set."""
        self._on_message = on_message
        self._on_close = on_close

    def send(self, message: object) -> int:
        """Write message now and return its frame's byte count. On a closed connection the message is dropped."""
        return self.send_frame(encode_frame(message))

    def send_frame(self, frame: bytes) -> int:
        """Like send(), for the result of encode_frame()."""
        size = len(frame)
        if self.is_closed:
            return size
        if self._unsent:
            self._queue.append(memoryview(frame))
            return size
        if size > _SEGMENT_BYTES:
            self._queue.append(memoryview(frame)[_SEGMENT_BYTES:])
            frame = frame[:_SEGMENT_BYTES]
        try:
            self._tls.write(frame)
            self._unsent = ciphertext = self._outgoing.read()
            self._unsent = ciphertext[self._socket.send(ciphertext, socket.MSG_NOSIGNAL) :]
            if self._queue and not self._unsent:
                self._unsent = self._encrypt_batch()
        except BlockingIOError:
            pass
        except OSError as error:
            self.close(str(error))
        if self._unsent:
            self._loop.add_writer(self._socket.fileno(), self._send_segments)
        return size

    def close(self, reason: str = "closed locally") -> None:
        """Close at once. Messages that the kernel has not accepted yet are dropped."""
        if self.is_closed:
            return
        self.is_closed = True
        self.close_reason = reason
        self._unsent = b""
        self._queue.clear()
        self._flushed_event.set()
        self._readers.remove_reader(self._socket.fileno())
        self._loop.remove_writer(self._socket.fileno())
        self._socket.close()
        self._loop.call_soon(self._report_close)

    @cached_property
    def peer_expiry_time(self) -> float:
        return ssl.cert_time_to_seconds(str((self._tls.getpeercert() or {})["notAfter"]))

    @property
    def is_sending(self) -> bool:
        return bool(self._unsent)

    def read_send_counters(self) -> SendCounters | None:
        return read_send_counters(self._socket)

    async def wait_flushed(self) -> None:
        """Return once the kernel has accepted everything sent so far, or the connection has closed."""
        if self._unsent:
            self._flushed_event.clear()
            await self._flushed_event.wait()

    async def wait_closed(self) -> None:
        """Return after on_close has run."""
        await self._closed_event.wait()

    def _report_close(self) -> None:
        # Dropping the callbacks breaks the reference cycle with their owner, which may run with the GC disabled.
        on_close, self._on_close = self._on_close, None
        self._on_message = lambda message: None
        self.on_partial_frame = None
        self._closed_event.set()
        if on_close is not None:
            on_close()

    def _encrypt_batch(self) -> bytes:
        return b"".join([self._encrypt_segment() for _ in range(_BATCH_BYTES // _SEGMENT_BYTES) if self._queue])

    def _encrypt_segment(self) -> bytes:
        parts = []
        free_bytes = _SEGMENT_BYTES
        while self._queue and free_bytes:
            part = self._queue.popleft()
            if len(part) > free_bytes:
                self._queue.appendleft(part[free_bytes:])
                part = part[:free_bytes]
            parts.append(part)
            free_bytes -= len(part)
        self._tls.write(parts[0] if len(parts) == 1 else b"".join(parts))
        return self._outgoing.read()

    def _send_segments(self) -> None:
        try:
            for _ in range(_MAX_BYTES_PER_EVENT // _BATCH_BYTES + 1):
                self._unsent = self._unsent[self._socket.send(self._unsent, socket.MSG_NOSIGNAL) :]
                if self._unsent:
                    return
                if not self._queue:
                    self._flushed_event.set()
                    self._loop.remove_writer(self._socket.fileno())
                    return
                self._unsent = self._encrypt_batch()
        except BlockingIOError:
            pass
        except OSError as error:
            self.close(str(error))

    def _receive_early_frames(self) -> None:
        self._receive_segments(self._incoming.read())

    def _receive_segments(self, ciphertext: bytes = b"") -> None:
        parser, remaining_bytes = self._parser, _MAX_BYTES_PER_EVENT
        while remaining_bytes > 0 and not self.is_closed:
            unfilled = parser.unfilled
            size = min(len(unfilled) + _SEGMENT_BYTES, _BATCH_BYTES) if unfilled else _SEGMENT_BYTES
            try:
                if not (ciphertext := ciphertext or self._socket.recv(size)):
                    raise ConnectionError("closed by the peer")
                remaining_bytes = remaining_bytes - size if len(ciphertext) == size else 0
                if unfilled:
                    ciphertext = self._decrypt_in_place(ciphertext, unfilled)
                payloads = parser.parse_frames(self._decrypt_segment(ciphertext))
            except BlockingIOError:
                return
            except OSError as error:
                return self.close(str(error))
            except FrameTooLargeError as error:
                return self._reject_frame(error)
            if not payloads and self.on_partial_frame:
                self.on_partial_frame()
            for payload in payloads:
                try:
                    message = self._decode(payload)
                except (DecodeError, ValueError, TypeError, OverflowError, RecursionError, MemoryError) as error:
                    self._handle_undecodable_frame(payload, error)
                    if self.is_closed:
                        return
                    continue
                try:
                    self._on_message(message)
                except Exception:
                    # The peers' states may differ now. A reconnection reconciles them.
                    logger.exception("handler failed on a message from %s %s", self.peer_role, self.peer_address)
                    self.close("message handler failed")
                if self.is_closed:
                    return
            ciphertext = b""

    def _decrypt_in_place(self, ciphertext: bytes, unfilled: memoryview) -> bytes:
        """Decrypt whole records into the parser's payload, and return the ciphertext that remains."""
        incoming, read_record, offset = self._incoming, self._tls.read, 0
        while len(unfilled) > _TLS_RECORD_BYTES:
            if incoming.pending >= _MAX_ENCRYPTED_RECORD_BYTES:
                if not (byte_count := cast(int, read_record(_TLS_RECORD_BYTES, cast(bytearray, unfilled)))):
                    raise ConnectionError("TLS session closed by the peer")
                unfilled = unfilled[byte_count:]
            elif offset < len(ciphertext):
                offset += incoming.write(memoryview(ciphertext)[offset : offset + _SEGMENT_BYTES])
            else:
                break
        self._parser.unfilled = unfilled
        return ciphertext[offset:]

    def _decrypt_segment(self, ciphertext: bytes) -> bytes:
        incoming = self._incoming
        incoming.write(ciphertext)
        records = []
        try:
            while incoming.pending:
                record = self._tls.read(_TLS_RECORD_BYTES)
                if not record:
                    raise ConnectionError("TLS session closed by the peer")
                records.append(record)
        except ssl.SSLWantReadError:
            pass  # The last record is incomplete.
        return b"".join(records)

    def _handle_undecodable_frame(self, payload: memoryview, decode_error: Exception) -> None:
        """Looking for a membership record only here keeps the check off the path of other frames."""
        if payload[:1] != MEMBERSHIP_MARKER or len(payload) == 1:
            return self._reject_frame(decode_error)
        try:
            self._peer_digest = compute_digest(signed := bytes(payload[1:]))
            self.tracker.adopt_record(signed)
        except InvalidInputError as error:
            self._reject_frame(error)

    def _reject_frame(self, error: Exception) -> None:
        logger.warning("malformed frame from %s %s: %.200s", self.peer_role, self.peer_address, error)
        self.close(f"malformed frame: {error}")
