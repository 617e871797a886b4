"""Recognizes the content of an object by its former ETag, which is the MD5 of its bytes or of its parts' MD5s."""

import hashlib
import re

_ETAG_PATTERN = re.compile(r'"?([0-9a-f]{32})(?:-([1-9][0-9]*))?"?')
_MAX_PART_SIZE_COUNT = 4  # Each costs one more hash of the content.


class _PartHasher:
    def __init__(self, part_bytes: int) -> None:
        self.part_digests: list[bytes] = []
        self._part_bytes = self._remaining_bytes = part_bytes
        self._hasher = hashlib.md5(usedforsecurity=False)

    def add_chunk(self, chunk: memoryview) -> None:
        while chunk:
            if not self._remaining_bytes:
                self.part_digests.append(self._hasher.digest())
                self._hasher, self._remaining_bytes = hashlib.md5(usedforsecurity=False), self._part_bytes
            data, chunk = chunk[: self._remaining_bytes], chunk[self._remaining_bytes :]
            self._hasher.update(data)
            self._remaining_bytes -= len(data)

    def get_hex_digest(self, is_multipart: bool) -> str:
        digests = b"".join([*self.part_digests, self._hasher.digest()])
        return hashlib.md5(digests, usedforsecurity=False).hexdigest() if is_multipart else digests.hex()


class EtagChecker:
    """A match proves the content. Equal content does not match if it was encrypted with KMS, or had unusual parts."""

    def __init__(self, etag: str, size: int) -> None:
        match = _ETAG_PATTERN.fullmatch(etag)
        self._hex_digest, self._is_multipart = (match[1], bool(match[2])) if match else ("", False)
        self._hashers = list(map(_PartHasher, _list_part_sizes(size, int(match[2] or 1)) if match else ()))

    @property
    def can_match(self) -> bool:
        return bool(self._hashers)

    def add_chunk(self, chunk: memoryview) -> None:
        for hasher in self._hashers:
            hasher.add_chunk(chunk)

    def has_matched(self) -> bool:
        return any(each.get_hex_digest(self._is_multipart) == self._hex_digest for each in self._hashers)


def _list_part_sizes(size: int, part_count: int) -> list[int]:
    """The ETag has only the number of parts. Tools use whole MiB, and mostly a power of two."""
    if part_count == 1:
        return [size]
    sizes_mib = range(-(-size // (part_count << 20)), (size - 1) // ((part_count - 1) << 20) + 1)
    return [each << 20 for each in sorted(sizes_mib, key=int.bit_count)[:_MAX_PART_SIZE_COUNT]]
