"""The filters `vcf`, `sam` and `command-lines`, on the uncompressed content of VCF, BCF, SAM and BAM files."""

import math
import re
import struct
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass, field
from typing import IO

from forerun.blocking import raise_if_cancelled
from forerun.normalize.edits import MAX_FIELD_BYTES, Edit, MalformedFileError, read_exactly, read_fields
from forerun.normalize.names import COMMAND_LINES

_TEMPORARY_ENTRY = re.compile(rb"""(?<![\w.-])((?:/var/tmp|/tmp|/dev/shm)/+)[^\s/\\"',;<>\0]+""")
_MKTEMP_NAME = re.compile(rb"\btmp\.[A-Za-z0-9]{10}\b")

_SAM_START = re.compile(rb"@(?:(?:HD|SQ|RG|PG)\t[A-Z]{2}:|CO\t)")
_PROGRAM_DATE = re.compile(rb"\tDT:[^\t\r\n\0]*")
_PROGRAM_COMMAND = re.compile(rb"\tCL:[^\t\r\n\0]*")

_DATE_LINE = re.compile(rb"##(?:fileDate|startTime)=", re.IGNORECASE)
_COMMAND_LINE = re.compile(rb"##[\w./-]{0,99}(?:command|cmd)[\w./-]{0,99}=", re.IGNORECASE)
_BCFTOOLS_DATE = re.compile(rb"; Date=\w{3} \w{3} [ \d]\d \d\d:\d\d:\d\d \d{4}(?=\r?$)")
_FIXED_DATE_LINE = re.compile(rb"##fileDate=(?:\d{8}|\d{4}-\d\d-\d\d)\r?\n")
_ATTRIBUTE = re.compile(rb'[<,](\w+)=(?:"(?:[^"\\]|\\.)*+"|[^,>]*)')
_VEP_TIME = re.compile(rb' time="[^"]*"')

EditLine = Callable[[bytes, Container[str]], bytes]


@dataclass
class HeaderEdits:
    edits: list[Edit] = field(default_factory=list)
    end: int = 0  # The offset of the first record.
    has_fixed_size: bool = True  # The header had this size whatever the edits remove.

    @property
    def size_change(self) -> int:
        return sum(len(edit.data) - edit.size for edit in self.edits)


def mask_temporary_names(text: bytes) -> bytes:
    return _MKTEMP_NAME.sub(b"tmp.*", _TEMPORARY_ENTRY.sub(rb"\1*", text))


def find_header_edits(head: bytes, content: IO[bytes], filters: Container[str]) -> HeaderEdits | None:
    """Return None unless content, which starts with head, has one of the formats."""
    if head.startswith(b"##fileformat=VCF"):
        return _edit_lines(_iterate_vcf_header(content), 0, _edit_vcf_line, filters)
    if _SAM_START.match(head):
        return _edit_lines(_iterate_sam_header(content), 0, _edit_sam_line, filters)
    if head.startswith(b"BCF\2"):
        return _edit_counted_text(content, len(read_exactly(content, 5)), _edit_vcf_line, filters)
    if not head.startswith(b"BAM\1"):
        return None
    header = edit_sam_text(content, len(read_exactly(content, 4)), filters)
    if header.edits:
        (reference_count,) = read_fields(content, "I")
        header.end += 4
        for _ in range(reference_count):
            header.end += 4 + len(read_exactly(content, read_fields(content, "I")[0] + 4))
    return header


def edit_sam_text(content: IO[bytes], offset: int, filters: Container[str]) -> HeaderEdits:
    """content is at offset, where the size of a SAM header precedes its text."""
    return _edit_counted_text(content, offset, _edit_sam_line, filters)


def _edit_counted_text(content: IO[bytes], offset: int, edit_line: EditLine, filters: Container[str]) -> HeaderEdits:
    (size,) = read_fields(content, "I")
    header = _edit_lines(_iterate_lines(content, size), offset + 4, edit_line, filters)
    if header.end != offset + 4 + size:
        raise MalformedFileError("its header is truncated")
    if header.edits:
        header.edits.insert(0, Edit(offset, 4, struct.pack("<I", size + header.size_change)))
    return header


def _edit_lines(lines: Iterator[bytes], offset: int, edit_line: EditLine, filters: Container[str]) -> HeaderEdits:
    header = HeaderEdits(end=offset)
    for line in lines:
        if (edited := edit_line(line, filters)) != line:
            header.edits.append(Edit(header.end, len(line), edited))
            header.has_fixed_size &= bool(_FIXED_DATE_LINE.fullmatch(line)) or _BCFTOOLS_DATE.sub(b"", line) == edited
        header.end += len(line)
    return header


def _iterate_lines(content: IO[bytes], size: float = math.inf) -> Iterator[bytes]:
    while line := content.readline(int(min(size, MAX_FIELD_BYTES))):
        raise_if_cancelled()
        if len(line) == MAX_FIELD_BYTES:
            raise MalformedFileError(f"a line exceeds {MAX_FIELD_BYTES:,} bytes")
        size -= len(line)
        yield line


def _iterate_vcf_header(content: IO[bytes]) -> Iterator[bytes]:
    for line in _iterate_lines(content):
        if not line.startswith(b"#"):
            break
        yield line
        if line.startswith(b"#CHROM"):
            return
    raise MalformedFileError("its header has no #CHROM line")


def _iterate_sam_header(content: IO[bytes]) -> Iterator[bytes]:
    for line in _iterate_lines(content):
        if not line.startswith(b"@"):  # The name of a read cannot contain this character.
            return
        yield line


def _edit_sam_line(line: bytes, filters: Container[str]) -> bytes:
    if line.startswith(b"@PG\t") and COMMAND_LINES in filters:
        line = _PROGRAM_COMMAND.sub(b"", line)
    if line.startswith(b"@PG\t") and "sam" in filters:
        line = _PROGRAM_COMMAND.sub(lambda match: mask_temporary_names(match[0]), _PROGRAM_DATE.sub(b"", line))
    return line


def _edit_vcf_line(line: bytes, filters: Container[str]) -> bytes:
    """No edited line is in the dictionaries of a BCF file, which number the FILTER, INFO, FORMAT and contig lines."""
    if (command := _COMMAND_LINE.match(line)) and COMMAND_LINES in filters:
        return b""
    if "vcf" not in filters:
        return line
    if _DATE_LINE.match(line):
        return b""
    if line.startswith(b"##VEP="):
        return _VEP_TIME.sub(b"", line, count=1)
    if command and line.startswith(b"<", command.end()):  # As GATK and DRAGEN write it.
        line = _ATTRIBUTE.sub(lambda match: b"" if match[0].startswith((b",Date=", b",Epoch=")) else match[0], line)
    return mask_temporary_names(_BCFTOOLS_DATE.sub(b"", line)) if command else line
