"""Which outputs count as checksums of a changed file, and which changed files an input describes."""

import gzip
import hashlib
import sys
import zlib

import pytest

from forerun.normalize.edits import NormalizationError
from tests.harness.programs import require_programs
from tests.unit.normalize.support import filter_files, read_tree
from tests.unit.normalize.test_archives import DATED_VCF
from tests.unit.normalize.test_headers import FIXED_VCF_LINES, create_files, create_vcf


@require_programs("bcftools")
@pytest.mark.parametrize("sample", ["CRC01", "plate1_B2", "blake", "md5", "sum"])
def test_report_is_no_list_of_checksums_whatever_its_name(tmp_path, sample):
    script = "bcftools view -Oz -o $S.vcf.gz x.vcf; bcftools stats $S.vcf.gz > $S.txt; wc -lw x.vcf > $S; rm x.vcf"
    directory = create_files(tmp_path / "a", "x.vcf", create_vcf(0, []), f"S={sample}; {script}")
    files = read_tree(directory) | {
        "x.vcf": DATED_VCF,
        f"{sample}.count": b"x.vcf 45000000\n45000000  x.vcf\n45000 44000 x.vcf\n",
    }

    filtered = filter_files(files)

    assert {path for path in files if filtered[path] != files[path]} == {"x.vcf", f"{sample}.vcf.gz"}


@pytest.mark.parametrize(
    "script",
    [
        "cksum x.vcf",
        "cksum < x.vcf",
        "sum x.vcf",
        "cksum -a sm3 x.vcf",
        "cksum -a sm3 --untagged x.vcf",
        "b2sum -l 128 x.vcf",
        f"echo x.vcf {zlib.crc32(DATED_VCF):08X}",
        f"echo {zlib.crc32(DATED_VCF):08x}",
    ],
)
def test_checksum_of_another_algorithm_is_an_error_whatever_its_name(tmp_path, script):
    directory = create_files(tmp_path / "a", "x.vcf", DATED_VCF, f"{script} > delivery.txt")

    with pytest.raises(NormalizationError, match=r"'x.vcf'.*'delivery.txt'.*in a later task"):
        filter_files(read_tree(directory))


@pytest.mark.parametrize("has_equal_files", [False, True])
def test_work_is_linear_in_the_number_of_checksum_files(has_equal_files):
    def count_calls(file_count):
        files, calls = {}, []
        for index in range(file_count):
            data = gzip.compress(b"%d" % (0 if has_equal_files else index), mtime=1)
            files[path := f"fastq/S{index // 8}/L{index % 8}.fq.gz"] = data
            files[f"{path}.md5"] = f"{hashlib.md5(data).hexdigest()}  {path}\n".encode()
        sys.setprofile(lambda *_: calls.append(None))
        try:
            filtered = filter_files(files)
        finally:
            sys.setprofile(None)
        assert filtered[f"{path}.md5"][:32].decode() == hashlib.md5(filtered[path]).hexdigest()
        assert filtered[path] != files[path]
        return len(calls)

    assert count_calls(400) < 4.2 * count_calls(100)


@require_programs("bgzip", "tabix")
@pytest.mark.parametrize(
    ("script", "input_name"),
    [
        ("md5sum x.vcf > MD5SUMS", "MD5SUMS"),
        ("md5sum x.vcf > x.md5; sha1sum x.md5 > SHA1SUMS", "SHA1SUMS"),
        ("md5sum x.vcf > MD5SUMS; bgzip x.vcf", "MD5SUMS"),
        ("bgzip x.vcf; tabix x.vcf.gz; md5sum *.tbi > MD5SUMS", "MD5SUMS"),
    ],
)
def test_file_that_a_copy_of_an_input_describes_is_unchanged(tmp_path, script, input_name):
    files = read_tree(create_files(tmp_path / "a", "x.vcf", create_vcf(1, [FIXED_VCF_LINES[0][0]]), script))

    filtered = filter_files(files | {"other.vcf": DATED_VCF}, input_contents=[files[input_name]])

    assert filtered == files | {"other.vcf": DATED_VCF.replace(b"=20270110", b"=20000101")}


def test_gzip_time_is_removed_although_an_input_lists_the_uncompressed_content():
    listing = f"{hashlib.md5(DATED_VCF).hexdigest()}  x.vcf\n".encode()

    filtered = filter_files(
        {"x.vcf.gz": gzip.compress(DATED_VCF, mtime=7), "MD5SUMS": listing}, input_contents=[listing]
    )

    assert filtered["MD5SUMS"] == listing
    assert filtered["x.vcf.gz"][4:8] == bytes(4) and gzip.decompress(filtered["x.vcf.gz"]) == DATED_VCF


@require_programs("bgzip", "tabix")
def test_file_is_filtered_although_its_index_equals_an_input(tmp_path):
    content = create_vcf(3, [FIXED_VCF_LINES[0][0]])  # It has no records.
    files = read_tree(create_files(tmp_path / "a", "x.vcf", content, "bgzip x.vcf; tabix x.vcf.gz"))

    filtered = filter_files(files, input_contents=[files["x.vcf.gz.tbi"]])

    assert gzip.decompress(filtered["x.vcf.gz"]) == create_vcf(3, [FIXED_VCF_LINES[0][2]])


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("x.vcf.cksum", b"1234567890\n"),
        ("x.vcf.md5", bytes(range(16))),
        ("x.vcf.sha3", b"SHA3-256(stdin)= " + b"a" * 64),
        ("x.vcf.digest", b"SHA3-256(stdin)= " + b"a" * 64),
        ("x.vcf_md5.txt", b"?"),
        ("checksums.txt", b"x.vcf\t0a1b2c3d\n"),
        ("delivery.txt", b"1B2M2Y8AsgTpgAmY7PhCfg==  x.vcf\n"),
        ("delivery.txt", b"1234567890 %d /forerun/work/x.vcf\n" % len(DATED_VCF)),
    ],
)
def test_checksum_in_another_form_is_an_error(name, content):
    with pytest.raises(NormalizationError, match=rf"'x.vcf'.*'{name}'"):
        filter_files({"x.vcf": DATED_VCF, name: content})


def test_ids_counts_and_paths_are_no_checksums():
    others = {
        "samples.txt": b"LAB_20270110  x.vcf\nAB123456  x.vcf\nrecords(x.vcf) = 1\n",
        "x.vcf.reference": b"/references/hg38/genome\n",
    }

    assert filter_files(others | {"x.vcf": DATED_VCF}).items() > others.items()
