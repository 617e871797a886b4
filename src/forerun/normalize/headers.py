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
from forerun.normalize.values import JAVA_DATE, ValueMasker

_VCF_START = b"##fileformat=VCF"
_SAM_START = re.compile(rb"@(?:(?:HD|SQ|RG|PG)\t[A-Z]{2}:|CO\t)")
_PROGRAM_DATE = re.compile(rb"(?<=\tDT:)[^\t\r\n\0]+")
_PROGRAM_COMMAND = re.compile(rb"(?<=\tCL:)[^\t\r\n\0]+")

_DATE_LINE = re.compile(rb"(##(?:fileDate|startTime)=)([^\r\n]+)", re.IGNORECASE)
_COMMAND_LINE = re.compile(rb"(##[\w./-]{0,99}(?:command|cmd)[\w./-]{0,99}=)([^\r\n]+)", re.IGNORECASE)
_BCFTOOLS_DATE = re.compile(rb"(?<=; Date=)\w{3} \w{3} [ \d]\d \d\d:\d\d:\d\d \d{4}\Z")
_ATTRIBUTE = re.compile(rb'([<,](\w+)=)(?:"((?:[^"\\]|\\.)*+)"|([^,>]*))')
_VEP_TIME = re.compile(rb'(?<= time=")[^"]+(?=")')
_JAVA_DATE_START = re.compile(rb"\w{3} \w{3} ")
_GATK_DATE = b"January 1, 2000 at 12:00:00 AM UTC"

EditLine = Callable[[bytes, Container[str], ValueMasker], bytes]


@dataclass
class HeaderEdits:
    edits: list[Edit] = field(default_factory=list)
    end: int = 0  # The offset of the first record.
    has_fixed_size: bool = True  # The header had this size, and keeps it, whatever values the edits overwrite.

    @property
    def size_change(self) -> int:
        return sum(len(edit.data) - edit.size for edit in self.edits)


def has_text_header(head: bytes) -> bool:
    """Return whether content that starts with head is VCF or SAM."""
    return head.startswith(_VCF_START) or bool(_SAM_START.match(head))


def find_header_edits(
    head: bytes, content: IO[bytes], filters: Container[str], keeps_length: bool = False
) -> HeaderEdits | None:
    """Return None unless content, which starts with head, has one of the formats. keeps_length applies to text."""
    if head.startswith(_VCF_START):
        return _edit_lines(_iterate_vcf_header(content), 0, _edit_vcf_line, filters, keeps_length)
    if _SAM_START.match(head):
        return _edit_lines(_iterate_sam_header(content), 0, _edit_sam_line, filters, keeps_length)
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


def _edit_lines(
    lines: Iterator[bytes], offset: int, edit_line: EditLine, filters: Container[str], keeps_length: bool = False
) -> HeaderEdits:
    header, masker = HeaderEdits(end=offset), ValueMasker(keeps_length)
    for line in lines:
        if (edited := edit_line(line, filters, masker)) != line:
            header.edits.append(Edit(header.end, len(line), edited))
        header.end += len(line)
    header.has_fixed_size = not masker.has_variable_length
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


def _edit_sam_line(line: bytes, filters: Container[str], masker: ValueMasker) -> bytes:
    if not line.startswith(b"@PG\t"):
        return line
    if "sam" in filters:
        line = _PROGRAM_DATE.sub(lambda match: masker.mask_date(match[0], b"2000-01-01T00:00:00+0000"), line)
    if COMMAND_LINES in filters:
        return _PROGRAM_COMMAND.sub(lambda match: masker.mask_value(match[0]), line)
    return _PROGRAM_COMMAND.sub(lambda match: masker.mask_temporary_names(match[0]), line) if "sam" in filters else line


def _edit_vcf_line(line: bytes, filters: Container[str], masker: ValueMasker) -> bytes:
    """No edited line is in the dictionaries of a BCF file, which number the FILTER, INFO, FORMAT and contig lines."""
    if match := _COMMAND_LINE.match(line):
        return match[1] + _edit_vcf_command(match[2], filters, masker) + line[match.end() :]
    if "vcf" in filters and (match := _DATE_LINE.match(line)):
        return match[1] + masker.mask_date(match[2], b"20000101") + line[match.end() :]
    if "vcf" in filters and line.startswith(b"##VEP="):
        return _VEP_TIME.sub(lambda match: masker.mask_date(match[0], b"2000-01-01 00:00:00"), line, count=1)
    return line


def _edit_vcf_command(text: bytes, filters: Container[str], masker: ValueMasker) -> bytes:
    def edit_attribute(match: re.Match[bytes]) -> bytes:
        value, quote = (match[4], b"") if match[3] is None else (match[3], b'"')
        if match[2] in (b"Date", b"Epoch"):
            value = masker.mask_date(value, JAVA_DATE if _JAVA_DATE_START.match(value) or not quote else _GATK_DATE)
        elif COMMAND_LINES in filters and match[2] not in (b"ID", b"Version"):
            value = masker.mask_value(value)
        else:
            value = masker.mask_temporary_names(value)
        return match[1] + quote + value + quote

    if "vcf" not in filters and COMMAND_LINES not in filters:
        return text
    if text.startswith(b"<"):  # As GATK and DRAGEN write it.
        return _ATTRIBUTE.sub(edit_attribute, text)
    if COMMAND_LINES in filters:
        return masker.mask_value(text)
    return masker.mask_temporary_names(_BCFTOOLS_DATE.sub(lambda match: masker.mask_date(match[0], b""), text))
