"""Outputs in unknown formats that describe a file which a filter changes."""

import gzip
import struct
from contextlib import suppress

import pytest

from forerun.normalize.compression import compress_bgzf
from forerun.normalize.edits import NormalizationError
from tests.unit.normalize.support import filter_files, read_tree, run_script

HEADER = b"##fileformat=VCFv4.2\n##fileDate=20270110\n#CHROM\n"
VCF = HEADER + b"chr1\t7\nchr1\t9\n"
COMPRESSED_VCF = b"".join(compress_bgzf([VCF]))


@pytest.mark.parametrize(("name", "content"), [("x.vcf", VCF), ("x.vcf.gz", COMPRESSED_VCF)], ids=["plain", "bgzf"])
@pytest.mark.parametrize(
    "script",
    [
        "wc -c calls/$NAME > manifest",
        "wc -c < calls/$NAME > calls/$NAME.size",
        'echo "$NAME,$(md5sum < calls/$NAME | cut -c -32),$(wc -c < calls/$NAME)" > manifest.csv',
        """stat --printf '{\n"path": "%n",\n"bytes": %s\n}' calls/$NAME > manifest.json""",
    ],
    ids=["wc", "suffix", "csv", "json"],
)
def test_old_size_of_a_changed_file_is_an_error(tmp_path, name, content, script):
    (tmp_path / "calls").mkdir()
    (tmp_path / "calls" / name).write_bytes(content)
    run_script(tmp_path, script, NAME=name)

    with pytest.raises(NormalizationError, match=f"'calls/{name}'.*old size.*in a later task"):
        filter_files(read_tree(tmp_path))


@pytest.mark.parametrize(("name", "content"), [("x.vcf", VCF), ("x.vcf.gz", COMPRESSED_VCF)], ids=["plain", "bgzf"])
@pytest.mark.parametrize(
    ("suffix", "index"),
    [
        (".sbi", b"SBI\1" + struct.pack("<Q", len(HEADER) + 7)),
        (".own", gzip.compress(struct.pack("<Q", len(HEADER) + 7), mtime=1)),
        (".offsets", b"chr1\t7\t%d\n" % len(HEADER)),
    ],
    ids=["binary", "compressed", "text"],
)
def test_index_of_an_unknown_format_is_an_error(name, content, suffix, index):
    with pytest.raises(NormalizationError, match=f"'{name}'.*'{name}{suffix}'.*not supported"):
        filter_files({name: content, name + suffix: index})


def test_reports_and_other_data_beside_a_changed_file_are_kept():
    others = {
        "x.vcf.stats": b"x.vcf has 2 records, and a mean depth of %d.%d\n" % (len(VCF), len(HEADER)),
        "x.vcf.done": b"",
        "depth.tsv": b"".join(b"chr1\t%d\n" % position for position in range(999)),
        "x.png": b"\x89PNG\0",
    }

    assert filter_files(others | {"x.vcf": VCF, "x.vcf.gz": COMPRESSED_VCF}).items() > others.items()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any number may describe the original bytes")
@pytest.mark.parametrize("is_same_task", [True, False], ids=["same_task", "other_task"])
def test_unrecognized_description_of_a_filtered_file_stays_valid(is_same_task):
    """The other task has extracted the offset from the archive that this one has extracted the file from."""
    offset = VCF.index(b"chr1\t9")
    with suppress(NormalizationError):
        filtered = filter_files({"x.vcf": VCF} | ({"offset": b"%d" % offset} if is_same_task else {}))
        assert filtered["x.vcf"][offset:] == VCF[offset:]
