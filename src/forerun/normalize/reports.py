"""The filters of the text reports of FastQC, Picard, cutadapt and MultiQC."""

import io
import posixpath
import re
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterator
from typing import IO, NamedTuple

from forerun.blocking import CHUNK_BYTES, raise_if_cancelled
from forerun.normalize.edits import Edit, apply_edits
from forerun.normalize.values import JAVA_DATE, mask_temporary_names

FASTQC_MEMBER_SUFFIX = b"/fastqc_report.html"
MULTIQC_JSON_NAME, MULTIQC_PARQUET_NAME = "multiqc_data.json", "multiqc.parquet"

_MAX_MATCH_BYTES = 4096
_MULTIQC_TIME = rb"\d{4}-\d\d-\d\d, \d\d:\d\d(?: [A-Z0-9+-]{1,9})?"


class _Rule(NamedTuple):
    pattern: re.Pattern[bytes]  # Its first group is replaced.
    replace: Callable[[bytes], bytes]


class Report(NamedTuple):
    filter_name: str
    start: re.Pattern[bytes]  # Occurs in the first bytes of such a file.
    rules: list[_Rule]
    file_name: str | None = None


def _create_rule(pattern: bytes, value: bytes | Callable[[bytes], bytes]) -> _Rule:
    return _Rule(re.compile(pattern, re.MULTILINE), value if callable(value) else lambda _: value)


def _mask_numbers(text: bytes) -> bytes:
    return re.sub(rb"\d+(\.\d+)?", lambda match: b"0" + re.sub(rb"\d", b"0", match[1] or b""), text)


def _mask_multiqc_time(text: bytes) -> bytes:
    if not re.fullmatch(_MULTIQC_TIME, text):
        return b"2000-01-01T00:00:00+00:00"
    return b"2000-01-01, 00:00" + b" UTC" * (text.count(b" ") > 1)


def _remove_encoded_gzip_time(text: bytes) -> bytes:
    return b64encode((header := b64decode(text))[:4] + bytes(4) + header[8:])


_FASTQC_REPORT = Report(
    "fastqc",
    re.compile(rb"\A<.*<title>[^<]* FastQC Report</title>", re.DOTALL),
    [_create_rule(rb'<div id="header_filename">([^<]{1,99})<br/>', b"Sat 01 Jan 2000")],
)
_REPORTS = [
    _FASTQC_REPORT,
    Report(
        "picard",
        re.compile(rb"\A## [\w.]+\.metrics\.StringHeader\n"),
        [
            _create_rule(rb"\.StringHeader\n# Started on: (.{1,99})\n", JAVA_DATE),
            _create_rule(rb"TMP_DIR([ =]\S{1,999})", mask_temporary_names),  # MultiQC names samples by the other paths.
        ],
    ),
    Report(
        "cutadapt",
        re.compile(rb"^This is cutadapt \d", re.MULTILINE),
        [_create_rule(rb"\n(Finished in [\d.]{1,19} s \(.{0,99})\n", _mask_numbers)],
    ),
    Report(
        "multiqc",
        re.compile(rb'\A<.*<meta name="author" content="MultiQC">', re.DOTALL),
        [
            _create_rule(rb"Report\s{1,99}generated on (%s)" % _MULTIQC_TIME, _mask_multiqc_time),
            _create_rule(rb'reportUuid = "([0-9a-f-]{36})"', b"00000000-0000-4000-8000-000000000000"),
            _create_rule(rb'configCreationDate = "([^"\n]{1,99})"', _mask_multiqc_time),
            _create_rule(rb'id="mqc_compressed_plotdata">(H4sI[A-Za-z0-9+/]{8})', _remove_encoded_gzip_time),
        ],
    ),
    Report(
        "multiqc",
        re.compile(rb"\A\{"),
        [_create_rule(rb'\n    "(?:config|report)_creation_date": "([^"\n]{1,99})"', _mask_multiqc_time)],
        MULTIQC_JSON_NAME,
    ),
    Report(
        "multiqc",
        re.compile(rb"\A\[\d{4}-"),
        [
            _create_rule(rb"^(\[\d{4}-\d\d-\d\d \d\d:\d\d:\d\d,\d{3}\] )", b"[2000-01-01 00:00:00,000] "),
            _create_rule(rb"/(tmp[a-z0-9_]{8})\b", b"tmpXXXXXXXX"),
        ],
        "multiqc.log",
    ),
]


def find_report(path: str, head: bytes) -> Report | None:
    """head is the start of the file at path. An archive may contain a report there, but is not text."""
    names = None, posixpath.basename(path)
    reports = (each for each in _REPORTS if each.file_name in names and each.start.search(head))
    return None if b"\0" in head else next(reports, None)


def iterate_report_edits(file: IO[bytes], report: Report) -> Iterator[Edit]:
    """Searches overlapping windows, because one line of a report may hold all of its plots."""
    start = end = 0  # Of the window, and of the last edit.
    while True:
        raise_if_cancelled()
        base = file.seek(max(start - 1, 0))  # A pattern may depend on the preceding byte.
        if len(window := file.read(CHUNK_BYTES + _MAX_MATCH_BYTES)) <= start - base:
            return
        edits = [
            Edit(base + match.start(1), len(match[1]), data)
            for pattern, replace in report.rules
            for match in pattern.finditer(window, start - base)
            if base + match.start() < start + CHUNK_BYTES and (data := replace(match[1])) != match[1]
        ]
        for edit in sorted(edits):
            if edit.offset >= end:
                end = edit.offset + edit.size
                yield edit
        start += CHUNK_BYTES


def edit_fastqc_member(content: bytes) -> bytes:
    return b"".join(apply_edits(io.BytesIO(content), iterate_report_edits(io.BytesIO(content), _FASTQC_REPORT)))
