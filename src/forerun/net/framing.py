"""Frames: a 4-byte big-endian payload length, then one MessagePack value. No I/O."""

import struct

from msgspec import msgpack

DEFAULT_MAX_FRAME_BYTES = 64 << 20
MAX_FRAME_BYTES = 1 << 30  # The widest join with the largest inline inputs fits.
HEADER_BYTES = 4

_pack_header = struct.Struct(">I").pack
_unpack_header = struct.Struct(">I").unpack_from
_encode_message = msgpack.Encoder().encode


class FrameTooLargeError(ValueError):
    """A frame header announces a payload above the connection's limit."""


def encode_frame(message: object) -> bytes:
    payload = _encode_message(message)
    return _pack_header(len(payload)) + payload


class FrameParser:
    """Splits a byte stream into payloads in linear time. It allocates only for bytes that have arrived."""

    __slots__ = ("_chunks", "_max_frame_bytes", "_missing_bytes")

    def __init__(self, max_frame_bytes: int = DEFAULT_MAX_FRAME_BYTES) -> None:
        if max_frame_bytes > MAX_FRAME_BYTES:
            raise ValueError(f"max_frame_bytes={max_frame_bytes} exceeds {MAX_FRAME_BYTES}")
        self._max_frame_bytes = max_frame_bytes
        self._chunks: list[bytes] = []  # The start of an incomplete frame.
        self._missing_bytes = 0

    def parse_frames(self, data: bytes) -> list[memoryview]:
        """Return the payloads that data completes. They are views of immutable bytes, so they stay valid."""
        if self._chunks:
            self._chunks.append(data)
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                return []
            data = b"".join(self._chunks)
            self._chunks.clear()
        payloads = []
        view = memoryview(data)
        size = len(data)
        offset = 0
        while offset < size:
            start = end = offset + HEADER_BYTES
            if start <= size:
                (length,) = _unpack_header(data, offset)
                if length > self._max_frame_bytes:
                    raise FrameTooLargeError(f"frame of {length} bytes exceeds max_frame_bytes={self._max_frame_bytes}")
                end += length
            if end > size:
                self._chunks.append(data[offset:])
                self._missing_bytes = end - size
                break
            payloads.append(view[start:end])
            offset = end
        return payloads
