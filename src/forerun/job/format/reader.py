"""Reads a job file as a header and a stream of chunks."""

import zlib
from codecs import BOM_UTF8
from collections.abc import Iterable, Iterator
from itertools import chain
from pathlib import Path

import numpy as np
from msgspec import Raw, Struct, json, structs

from forerun.compression import open_decompressed
from forerun.errors import InvalidInputError
from forerun.job.compile.parser import Chunk
from forerun.job.format.limits import MAX_LINE_BYTES
from forerun.job.format.schema import (
    DECODE_ERRORS,
    FORMAT_VERSION,
    UNCONFINED_REMEDY,
    HeaderLine,
    LineError,
    ParsedHeader,
    decode_line,
    validate_mounts_and_environment,
)
from forerun.normalize.names import resolve_filters
from forerun.resources import parse_resources

CHUNK_BYTES = 1 << 20


class _Version(Struct):
    format_version: int = FORMAT_VERSION


class _VersionLine(Struct):
    """The part of a header that every format version has."""

    job: _Version


def read_blocks(path: Path) -> Iterator[bytes]:
    """Yield the decompressed content of the job file at path, in blocks of at most CHUNK_BYTES."""
    try:
        with open_decompressed(path) as stream:
            yield stream.read(CHUNK_BYTES).removeprefix(BOM_UTF8)
            while block := stream.read(CHUNK_BYTES):
                yield block
    except (OSError, EOFError, zlib.error) as error:
        reason = getattr(error, "strerror", None) or error
        raise InvalidInputError(f"cannot read job file {str(path)!r}: {reason}") from error


def split_blocks(data: bytes | bytearray) -> Iterator[bytes]:
    """Yield data in blocks of at most CHUNK_BYTES."""
    for start in range(0, len(data), CHUNK_BYTES):
        yield bytes(memoryview(data)[start : start + CHUNK_BYTES])


def read_job(blocks: Iterable[bytes]) -> tuple[ParsedHeader, Iterator[Chunk]]:
    """Return the header of the job file that blocks form, and a lazy iterator over its task lines."""
    chunks = _split_chunks(blocks)
    for chunk in chunks:
        if content := chunk.data.lstrip(b" \t\r\n"):
            line_number = chunk.first_line_number + chunk.data.count(b"\n", 0, len(chunk.data) - len(content))
            line, _, remainder = content.partition(b"\n")
            if not _is_header(line):
                return ParsedHeader(), chain([chunk], chunks)
            return _parse_header(line, line_number), chain([Chunk(line_number + 1, remainder)], chunks)
    return ParsedHeader(), chunks


def _split_chunks(blocks: Iterable[bytes]) -> Iterator[Chunk]:
    line_number = 1
    partial_line = bytearray()
    for block in blocks:
        end = block.rfind(b"\n") + 1
        if len(partial_line) + (block.find(b"\n") if end else len(block)) > MAX_LINE_BYTES:
            start = partial_line[:80].decode(errors="backslashreplace")
            raise LineError(line_number, f"the line exceeds the limit of {MAX_LINE_BYTES:,} bytes: {start!r}...")
        if end:
            yield Chunk(line_number, b"".join([partial_line, memoryview(block)[:end]]))
            line_number += int(np.count_nonzero(np.frombuffer(block, np.uint8) == ord("\n")))
            partial_line.clear()
        partial_line += block[end:]
    yield Chunk(line_number, bytes(partial_line))


def _is_header(line: bytes) -> bool:
    try:
        fields = json.decode(line, type=dict[str, Raw])
    except DECODE_ERRORS:
        return False
    return "job" in fields and "id" not in fields


def _parse_header(line: bytes, line_number: int) -> ParsedHeader:
    version = decode_line(line, line_number, _VersionLine).job.format_version
    if version != FORMAT_VERSION:
        raise LineError(line_number, f"found format_version {version}; this release reads version {FORMAT_VERSION}")
    header = decode_line(line, line_number, HeaderLine).job
    if not header.confined:
        raise LineError(line_number, UNCONFINED_REMEDY)
    if names := sorted(set(header.open_groups).intersection(header.complete_groups)):
        raise LineError(line_number, f"group {names[0]!r} is in both `open_groups` and `complete_groups`")
    try:
        validate_mounts_and_environment(header.mounts, header.environment)
        resolve_filters(header.normalize or ())
        parse_resources("limits", header.limits or {}, minimum=1)
    except ValueError as error:
        raise LineError(line_number, str(error)) from None
    return ParsedHeader(**structs.asdict(header), line_number=line_number)
