"""Versioned encoding of stored records."""

from typing import Generic, TypeVar

from msgspec import DecodeError, Raw, msgpack

from forerun.errors import InvalidInputError

T = TypeVar("T")
U = TypeVar("U")

_ENVELOPE_DECODER = msgpack.Decoder(tuple[str, int, Raw])


class StoredFormat(Generic[T]):
    """Encodes values of one type as the MessagePack array [name, version, value].

    It also decodes the versions from oldest_version on, which must be valid values of value_type.
    """

    def __init__(self, name: str, version: int, value_type: type[T], oldest_version: int | None = None) -> None:
        self._name = name
        self._version = version
        self._oldest_version = oldest_version or version
        self._decoder = msgpack.Decoder(value_type)

    def change_type(self, value_type: type[U]) -> "StoredFormat[U]":
        """Return the same format, decoded as value_type."""
        return StoredFormat(self._name, self._version, value_type, self._oldest_version)

    def encode(self, value: T) -> bytes:
        return msgpack.encode((self._name, self._version, value))

    def decode(self, data: bytes) -> T:
        try:
            name, version, body = _ENVELOPE_DECODER.decode(data)
            if name != self._name or not self._oldest_version <= version <= self._version:
                versions = " or ".join(map(str, range(self._oldest_version, self._version + 1)))
                raise InvalidInputError(
                    f"found stored format {name!r} version {version}; "
                    f"this release reads {self._name!r} version {versions}"
                )
            return self._decoder.decode(body)
        except DecodeError as error:
            raise InvalidInputError(f"malformed {self._name!r} record: {error}") from error
