"""The subset of the Protocol Buffers wire format that etcd's log files use: varints and length-delimited fields."""

from collections.abc import Iterator
from typing import Any

_VARINT = 0
_LENGTH_DELIMITED = 2


def decode_fields(data: bytes) -> Iterator[tuple[int, Any]]:
    """Yield (field number, int or bytes) for each field of a message. Raises ValueError if data is malformed."""
    offset = 0
    while offset < len(data):
        tag, offset = _decode_varint(data, offset)
        value, offset = _decode_varint(data, offset)
        if tag & 7 == _VARINT:
            yield tag >> 3, value
        elif tag & 7 == _LENGTH_DELIMITED and offset + value <= len(data):
            yield tag >> 3, data[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"malformed field with tag {tag} before offset {offset}")


def encode_fields(fields: dict[int, int | bytes]) -> bytes:
    return b"".join(
        _encode_varint(number << 3 | _VARINT) + _encode_varint(value)
        if isinstance(value, int)
        else _encode_varint(number << 3 | _LENGTH_DELIMITED) + _encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def _decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    for byte in data[offset : offset + 10]:
        offset += 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value, offset
        shift += 7
    raise ValueError(f"unterminated varint before offset {offset}")


def _encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)
