"""Outputs in unknown formats that describe a file which a filter changes."""

import gzip
import io
import struct
import zlib
from contextlib import suppress

import pytest

from forerun.normalize.compression import BGZF_END, compress_bgzf, compress_bgzf_block, read_bgzf_block
from forerun.normalize.edits import NormalizationError
from tests.unit.normalize.support import filter_files, read_tree, run_script

HEADER = b"##fileformat=VCFv4.2\n##fileDate=%s\n#CHROM\n"
RECORDS = b"chr1\t7\nchr1\t9\n"
VCF, VARIABLE_VCF = (HEADER % date + RECORDS for date in (b"20270110", b"10 January 2027"))
COMPRESSED_VCF = b"".join(compress_bgzf([VCF]))
SIZE_SCRIPTS = {
    "wc": "wc -c calls/$NAME > manifest",
    "suffix": "wc -c < calls/$NAME > calls/$NAME.size",
    "bare": "wc -c < calls/$NAME > size",
    "csv": 'echo "$NAME,$(md5sum < calls/$NAME | cut -c -32),$(wc -c < calls/$NAME)" > manifest.csv',
    "json": """stat --printf '{\n"path": "%n",\n"bytes": %s\n}' calls/$NAME > manifest.json""",
}


def describe_file(directory, name, content, script):
    (directory / "calls").mkdir(parents=True)
    (directory / "calls" / name).write_bytes(content)
    run_script(directory, script, NAME=name)
    return read_tree(directory)


@pytest.mark.parametrize("script", SIZE_SCRIPTS.values(), ids=SIZE_SCRIPTS)
def test_old_size_of_a_compressed_file_is_an_error(tmp_path, script):
    with pytest.raises(NormalizationError, match=r"'calls/x.vcf.gz'.*old size.*in a later task"):
        filter_files(describe_file(tmp_path, "x.vcf.gz", COMPRESSED_VCF, script))


@pytest.mark.parametrize("content", [VCF, VARIABLE_VCF], ids=["fixed", "variable"])
@pytest.mark.parametrize(
    "script",
    [
        *SIZE_SCRIPTS.values(),
        "grep -b ^chr calls/$NAME | cut -d : -f 1 | gzip -n > offsets.gz",
        "echo $(($(grep -b '9$' calls/$NAME | cut -d : -f 1) + 1)) > start",
    ],
    ids=[*SIZE_SCRIPTS, "offsets", "one_based"],
)
def test_sizes_and_offsets_of_a_text_file_stay_valid(tmp_path, content, script):
    filtered = filter_files(describe_file(tmp_path / "original", "x.vcf", content, script))

    assert b"2027" not in filtered["calls/x.vcf"]
    assert filtered == describe_file(tmp_path / "filtered", "x.vcf", filtered["calls/x.vcf"], script)


@pytest.mark.parametrize("content", [VCF, VARIABLE_VCF], ids=["fixed", "variable"])
@pytest.mark.parametrize(
    "compress", [gzip.compress, lambda each: b"".join(compress_bgzf([each]))], ids=["gzip", "bgzf"]
)
def test_offsets_into_compressed_content_stay_valid(content, compress):
    offset = content.index(b"chr1\t9")

    filtered = gzip.decompress(filter_files({"x.gz": compress(content), "offset": b"%d" % offset})["x.gz"])

    assert b"2027" not in filtered and filtered[offset:] == content[offset:]


@pytest.mark.parametrize("shift", [0, 16], ids=["addresses", "virtual_offsets"])
def test_table_of_compressed_blocks_that_have_moved_is_an_error(shift):
    blocks = [compress_bgzf_block(each) for each in (HEADER % b"20270110", RECORDS, RECORDS)]
    table = b"".join(b"rs%d\t7\t%d\n" % (index, len(b"".join(blocks[:index])) << shift) for index in (1, 2))

    with pytest.raises(NormalizationError, match=r"'x.vcf.gz'.*'table'.*offsets of that file's compressed blocks"):
        filter_files({"x.vcf.gz": b"".join(blocks) + BGZF_END, "table": table})


def test_virtual_offsets_in_the_first_block_stay_valid():
    filtered = filter_files({"x.vcf.gz": COMPRESSED_VCF})["x.vcf.gz"]

    assert read_bgzf_block(io.BytesIO(filtered)) == HEADER % b"20000101" + RECORDS


@pytest.mark.parametrize(
    ("name", "content"), [("x.vcf", VARIABLE_VCF), ("x.vcf.gz", COMPRESSED_VCF)], ids=["plain", "bgzf"]
)
@pytest.mark.parametrize("compress", [bytes, lambda each: gzip.compress(each, mtime=1)], ids=["binary", "compressed"])
def test_index_of_an_unknown_format_is_an_error_if_its_file_has_moved(name, content, compress):
    index = compress(b"SBI\1" + struct.pack("<Q", 57))

    with pytest.raises(NormalizationError, match=f"'{name}'.*'{name}.sbi'.*not supported"):
        filter_files({name: content, f"{name}.sbi": index})
    assert filter_files({"x.vcf": VCF, "x.vcf.sbi": index})["x.vcf"] == HEADER % b"20000101" + RECORDS


def test_reports_and_other_data_beside_a_changed_file_are_kept():
    others = {
        "x.vcf.stats": b"x.vcf has 2 records, and a mean depth of %d.5\n" % len(VARIABLE_VCF),
        "x.vcf.done": b"",
        "depth.tsv": b"".join(b"chr1\t%d\n" % position for position in range(999)),
        "x.png": b"\x89PNG\0",
    }

    assert filter_files(others | {"x.vcf": VARIABLE_VCF, "x.vcf.gz": COMPRESSED_VCF}).items() > others.items()


def test_dates_of_different_lengths_become_equal_beside_numbers_that_are_no_offsets():
    log = {
        "log": b"2 records, 99999999999999999999999 bases, 60 s\n",
        "depths": b"\n".join(b"%d" % each for each in range(99)),
    }
    dates = b"9 May 2027", b"10 January 2027"

    first, second = (filter_files(log | {"x.vcf": HEADER % date + RECORDS}) for date in dates)

    assert first == second


def test_offset_that_another_task_has_extracted_stays_valid():
    offset = VCF.index(b"chr1\t9")

    assert filter_files({"x.vcf": VCF})["x.vcf"][offset:] == VCF[offset:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any bytes may describe the original")
@pytest.mark.parametrize(
    ("content", "describe"),
    [
        (COMPRESSED_VCF, lambda data: struct.pack("<Q", len(data))),
        (VCF, lambda data: b"adler32=%x" % zlib.adler32(data)),
        (VARIABLE_VCF, lambda data: b"a\t5\nb\t%d\n" % data.index(b"chr1\t9")),
    ],
    ids=["compressed_size", "checksum", "mixed_column"],
)
def test_unrecognized_description_of_a_filtered_file_stays_valid(content, describe):
    with suppress(NormalizationError):
        filtered = filter_files({"x": content, "description": describe(content)})
        assert filtered["description"] == describe(filtered["x"])


@pytest.mark.parametrize("script", SIZE_SCRIPTS.values(), ids=SIZE_SCRIPTS)
def test_old_size_of_a_resized_text_file_is_an_error(tmp_path, script):
    log = b"This is cutadapt 4.2\nFinished in 10.451 s (56 us/read; 1.06 M reads/minute).\n"

    with pytest.raises(NormalizationError, match=r"'calls/log'.*old size.*in a later task"):
        filter_files(describe_file(tmp_path, "log", log, script))


@pytest.mark.parametrize(
    ("name", "content", "date"),
    [("x.vcf", VARIABLE_VCF, b"10 January 2027"), ("x.vcf.gz", COMPRESSED_VCF, b"20270110")],
)
def test_text_index_of_a_file_that_has_moved_is_an_error(name, content, date):
    index = b"records\t2\nchr1\t%d\n" % len(HEADER % date)  # No column has only offsets.

    with pytest.raises(NormalizationError, match=f"'{name}'.*'{name}.offsets'.*not supported"):
        filter_files({name: content, f"{name}.offsets": index})
