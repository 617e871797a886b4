"""Frames: a 4-byte big-endian payload length, then one MessagePack value. No I/O.

A longer value than MAX_FRAME_BYTES is preceded by *fragments* of exactly that size, whose header is FRAGMENT_HEADER.
"""

import struct

from msgspec import msgpack

MAX_FRAME_BYTES = 64 << 20
HEADER_BYTES = 4
FRAGMENT_HEADER = 0xFFFFFFFF
MEMBERSHIP_MARKER = b"\xc1"  # Begins a payload that is a signed membership record. MessagePack never uses this byte.
_PREALLOCATED_SIZES = range(128 << 10, 4 << 20)  # Of payloads, such as the chunks of blobs.

_pack_header = struct.Struct(">I").pack
_unpack_header = struct.Struct(">I").unpack_from
_encode_message = msgpack.Encoder().encode


class FrameTooLargeError(ValueError):
    """A frame header announces a payload above the connection's limit."""


def encode_frame(message: object) -> bytes:
    payload = _encode_message(message)
    if len(payload) <= MAX_FRAME_BYTES:
        return _pack_header(len(payload)) + payload
    view = memoryview(payload)
    *fragments, last = (view[start : start + MAX_FRAME_BYTES] for start in range(0, len(view), MAX_FRAME_BYTES))
    parts = [part for fragment in fragments for part in (_pack_header(FRAGMENT_HEADER), fragment)]
    return b"".join([*parts, _pack_header(len(last)), last])


def encode_membership_frame(signed: bytes) -> bytes:
    return _pack_header(len(MEMBERSHIP_MARKER + signed)) + MEMBERSHIP_MARKER + signed


class FrameParser:
    """Splits a byte stream into payloads in linear time. It allocates less than 4 MiB for bytes that have not arrived.

    unfilled is the missing end of such a payload. A caller may receive into all but its last byte, and then advance it.
    """

    __slots__ = ("_accepts_fragments", "_chunks", "_fragments", "_max_frame_bytes", "_missing_bytes", "unfilled")

    def __init__(self, max_frame_bytes: int | None = MAX_FRAME_BYTES) -> None:
        """With max_frame_bytes=None it accepts fragments, and so payloads of any size."""
        if max_frame_bytes is not None and max_frame_bytes > MAX_FRAME_BYTES:
            raise ValueError(f"max_frame_bytes={max_frame_bytes} exceeds {MAX_FRAME_BYTES}")
        self._accepts_fragments = max_frame_bytes is None
        self._max_frame_bytes = MAX_FRAME_BYTES if max_frame_bytes is None else max_frame_bytes
        self._fragments = bytearray()
        self._chunks: list[bytes] = []  # The start of an incomplete frame.
        self._missing_bytes = 0
        self.unfilled: memoryview | None = None

    def parse_frames(self, data: bytes) -> list[memoryview]:
        """Return the payloads that data completes. Their bytes never change, so they stay valid."""
        if self.unfilled is not None:
            return self._fill_payload(self.unfilled, data)
        if self._chunks:
            self._chunks.append(data)
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                return []
            data = b"".join(self._chunks)
            self._chunks.clear()
        payloads: list[memoryview] = []
        view = memoryview(data)
        size = len(data)
        offset = 0
        while offset < size:
            start = end = offset + HEADER_BYTES
            is_fragment = False
            if start <= size:
                (length,) = _unpack_header(data, offset)
                if is_fragment := length == FRAGMENT_HEADER and self._accepts_fragments:
                    length = MAX_FRAME_BYTES
                elif length > self._max_frame_bytes:
                    raise FrameTooLargeError(f"frame of {length} bytes exceeds max_frame_bytes={self._max_frame_bytes}")
                end += length
            if end > size:
                if end - start in _PREALLOCATED_SIZES and not self._fragments:
                    return payloads + self._fill_payload(memoryview(bytearray(end - start)), data[start:])
                self._chunks.append(data[offset:])
                self._missing_bytes = end - size
                break
            if not (is_fragment or self._fragments):
                payloads.append(view[start:end])
            else:
                self._fragments += view[start:end]
                if not is_fragment:
                    payloads.append(memoryview(self._fragments))
                    self._fragments = bytearray()
            offset = end
        return payloads

    def _fill_payload(self, unfilled: memoryview, data: bytes) -> list[memoryview]:
        if len(data) < len(unfilled):
            unfilled[: len(data)] = data
            self.unfilled = unfilled[len(data) :]
            return []
        unfilled[:], self.unfilled = data[: len(unfilled)], None
        return [memoryview(unfilled.obj), *self.parse_frames(data[len(unfilled) :])]
