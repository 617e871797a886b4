"""The filters of archives and reports, the checksums of changed files, and damaged input."""

import gzip
import hashlib
import io
import random
import tarfile
import time
import zipfile
import zlib
from contextlib import suppress

import pytest

from forerun.blocking import CHUNK_BYTES
from forerun.normalize.compression import compress_bgzf, compress_gzip
from forerun.normalize.edits import NormalizationError
from tests.harness.programs import require_programs
from tests.unit.normalize.support import filter_directory, filter_files, read_tree, run_script

DATED_VCF = b"##fileformat=VCFv4.2\n##fileDate=20270110\n#CHROM\nchr1\t20270110\n"
FASTQC_REPORT = b'<html><head><title>r.fq FastQC Report</title><div id="header_filename">%s<br/>r.fq</div>%s'
CREATE_ARCHIVES = """
mkdir -p tree/empty; long=tree/$(printf 'n%.0s' {1..150}); seq 30000 > $long; printf %s "$VCF" > tree/x.vcf
ln -s $long tree/link; ln tree/x.vcf tree/hard; chmod 755 tree/x.vcf; truncate -s 1M tree/sparse
find tree -exec touch -h -d @$TIME {} +
tar --sort=name --sparse -cf gnu.tar tree
tar --sort=name --format=posix -cf posix.tar tree
tar --sort=name -czf tar.gz tree
python3 -m tarfile -c python.tar.gz tree
find tree | sort | zip -qy -@ plain.zip
find tree | sort | zip -qy -fz -@ zip64.zip
find tree | sort | zip -qy -@ - | cat > streamed.zip
{ echo first | gzip -n; gzip -c $long $long; } > members.gz
gzip -c $long > single.gz
rm -r tree
"""
EXTRACT_ARCHIVES = """
for archive in *.tar *tar.gz *.zip; do
    mkdir out; if [[ $archive = *.zip ]]; then unzip -q $archive -d out; else tar -xf $archive -C out; fi
    find out -printf '%p %y %m %n %l\n' | sort; find out -type f | sort | xargs md5sum; rm -r out
done
zcat members.gz single.gz; gzip -lN single.gz | grep -o 'n*$'
"""


def create_text(seed, size):
    generator = random.Random(seed)
    parts = []
    while sum(map(len, parts)) < size:
        alphabet = generator.choice([b"A", b"ACGT", b"0123456789\t\n", bytes(range(256))])
        parts.append(bytes(generator.choices(alphabet, k=generator.randrange(1, 40_000))))
    return b"".join(parts)


def create_zip(members, date=(2027, 1, 10, 4, 53, 20)):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name, content in members.items():
            archive.writestr(zipfile.ZipInfo(name, date), content, zipfile.ZIP_DEFLATED)
    return buffer.getvalue()


def create_tar(members):
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
        for name, content in members.items():
            info = tarfile.TarInfo(name)
            info.size, info.mtime = len(content), 1_700_000_000.5
            archive.addfile(info, io.BytesIO(content))
    return buffer.getvalue()


@require_programs("zip", "unzip", "python3")
def test_archives_of_two_dates_become_equal_and_extract_to_the_same_files(tmp_path):
    originals = [tmp_path / "a", tmp_path / "b"]
    for directory, mtime in zip(originals, ("1700000000.5", "1800000002.123456"), strict=True):
        run_script(directory, CREATE_ARCHIVES, TIME=mtime, VCF=DATED_VCF.decode())

    first, second = map(filter_directory, originals)

    assert read_tree(first) == read_tree(second)
    assert run_script(first, EXTRACT_ARCHIVES) == run_script(originals[0], EXTRACT_ARCHIVES)
    with open(first / "tar.gz", "rb") as file, tarfile.open(fileobj=file, mode="r|gz") as archive:
        times = [time.gmtime(member.mtime) for member in archive]
    assert times == times[:1] * 7 and 2000 <= times[0].tm_year <= 2017


@require_programs("zip")
def test_encrypted_archive_is_unchanged(tmp_path):
    files = {"x.zip": run_script(tmp_path, "echo text | zip -q -P password | cat")}

    assert filter_files(files) == files


def test_bytes_that_resemble_a_gzip_header_are_data():
    inner = gzip.compress(b"text", mtime=7)
    outer = gzip.compress(inner, compresslevel=0, mtime=9)
    with_checksum = (
        (header := b"\x1f\x8b\x08\x02\1\2\3\4\0\3") + zlib.crc32(header).to_bytes(4, "little")[:2] + inner[10:]
    )
    invalid = b"\x1f\x8b\x08\0\1\2\3\4\0\3" + b"\xff" * 99

    filtered = filter_files({"outer": outer, "checksum": with_checksum, "invalid": invalid})

    assert filtered["outer"] == outer[:4] + bytes(4) + outer[8:]
    assert filtered["checksum"][4:8] == bytes(4) and zlib.decompress(filtered["checksum"], 31) == b"text"
    assert filtered["invalid"] == invalid


@pytest.mark.parametrize("seed", range(8))
def test_compressed_content_is_one_member_whatever_its_chunks(seed):
    text = create_text(seed, seed * 300_000)
    compressed = b"".join(compress_gzip([text]))

    assert zlib.decompress(compressed, 31) == text
    assert b"".join(compress_gzip(text[start : start + 999] for start in range(0, len(text), 999))) == compressed
    assert gzip.decompress(b"".join(compress_bgzf([text]))) == text


def test_compressed_bytes_are_those_of_this_sandbox_version_and_need_no_deflater_of_the_host(monkeypatch):
    """If this fails after an upgrade of `deflate`, raise SANDBOX_VERSION."""
    text = create_text(1, 1_000_000)
    files = {
        "gzip": b"\x1f\x8b\x08\0\1\2\3\4\0\3" + gzip.compress(DATED_VCF + text, 1)[10:],
        "bgzf": b"".join(compress_bgzf([DATED_VCF + text])),
        "zip": create_zip({"r/fastqc_report.html": FASTQC_REPORT % (b"Sun 10 Jan 2027", text)}),
    }
    monkeypatch.delattr(zlib, "compress")
    monkeypatch.delattr(zlib, "compressobj")

    assert hashlib.sha256(b"".join(filter_files(files).values())).hexdigest()[:16] == "de832e9d445067f1"


def test_report_in_an_archive_changes_only_for_fastqc():
    log = b"This is cutadapt 4.2\nFinished in 0.451 s (56 us/read; 1.06 M reads/minute).\n"
    members = {"r/a": log, "r/fastqc_report.html": FASTQC_REPORT % (b"Sun 10 Jan 2027", b"x"), "r/z": DATED_VCF}

    filtered = filter_files({"zip": create_zip(members), "tar": create_tar(members)})

    with zipfile.ZipFile(io.BytesIO(filtered["zip"])) as archive:
        expected = members | {"r/fastqc_report.html": FASTQC_REPORT % (b"Sat 01 Jan 2000", b"x")}
        assert {name: archive.read(name) for name in archive.namelist()} == expected
    with tarfile.open(fileobj=io.BytesIO(filtered["tar"])) as archive:
        assert {each.name: archive.extractfile(each).read() for each in archive} == members


@pytest.mark.parametrize("distance", [-4200, -40, -20, -1, 0, 1])
def test_report_of_a_recent_multiqc_is_edited_at_the_boundary_of_a_window(distance):
    head = b'<!doctype html><meta name="author" content="MultiQC">'.ljust(CHUNK_BYTES + distance)
    body = b'reportUuid = "%s"; <script id="mqc_compressed_plotdata">H4sI%s/+x9</script> Report\n %s 2026-01-02, 03:04'
    dated = body % (b"d3c4117b-d9db-41b5-9a13-d5da77ff3497", b"ADwPQ2sA", b"generated on 2027-01-10, 04:55 UTC")
    data = {"data/multiqc_data.json": b'{\n    "report_creation_date": "%s",\n      "report_creation_date": "kept"}'}
    files = {"report.html": head + dated, "data/multiqc.parquet": b"PAR1", "other/multiqc.parquet": b"PAR1"}

    assert filter_files(files | {path: text % b"2027-01-10, 04:55 UTC" for path, text in data.items()}) == {
        "report.html": head
        + body % (b"00000000-0000-4000-8000-000000000000", b"AAAAAAAA", b"generated on 2000-01-01, 00:00 UTC"),
        "other/multiqc.parquet": b"PAR1",
        **{path: text % b"2000-01-01, 00:00 UTC" for path, text in data.items()},
    }


def test_checksums_of_every_layout_follow_the_files_that_they_describe(tmp_path):
    script = """
        mkdir -p calls; printf %s "$VCF" > calls/x.vcf; echo text > other
        for name in md5 sha1 sha224 sha256 sha384 sha512 b2; do ${name}sum calls/x.vcf other > $name; done
        (cd calls; sha256sum --tag x.vcf > x.vcf.sha256)
        md5sum < calls/x.vcf | cut -c -32 | tr a-f A-F > upper
        echo "{\\"md5\\": \\"$(md5sum < calls/x.vcf | cut -c -32)\\"}" > manifest.json
        sha1sum calls/* md5 > a-list; md5sum a-list calls/* > 0-list
    """
    run_script(tmp_path / "a", script, VCF=DATED_VCF.decode())
    run_script(tmp_path / "b", script, VCF=DATED_VCF.replace(b"=20270110", b"=20000101").decode())

    assert filter_files(read_tree(tmp_path / "a")) == read_tree(tmp_path / "b")


@pytest.mark.parametrize(
    "listing", [f"123456 {len(DATED_VCF)} x.vcf\n", f"{'0' * 64}  ./x.vcf\n", "SHA3-256 (x.vcf) = 12\n"]
)
def test_checksum_of_an_unknown_algorithm_is_an_error_only_for_a_changed_file(listing):
    files = {"a/checksums.txt": listing.encode(), "b/x.vcf": DATED_VCF}
    assert filter_files(files)["a/checksums.txt"] == listing.encode()

    with pytest.raises(NormalizationError, match=r"'a/x.vcf'.*'a/checksums.txt'"):
        filter_files(files | {"a/x.vcf": DATED_VCF})


@require_programs("samtools", "bcftools", "tabix", "zip")
def test_random_damage_causes_no_other_exception(tmp_path):
    script = """
        printf '@SQ\tSN:a\tLN:9\n@PG\tID:p\tCL:p /tmp/a\nr\t0\ta\t1\t0\t1M\t*\t0\t0\tA\tF\n' > sam
        samtools view -u sam | zcat > raw-bam; samtools view -o x.bam sam; samtools index x.bam
        samtools view -O cram,no_ref,version=2.1 -o x.cram sam; samtools index x.cram
        printf '##fileformat=VCFv4.2\n##contig=<ID=a>\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n' > vcf
        bcftools view -Ou vcf > bcf; bcftools view -Oz -o x.gz vcf; bgzip -r x.gz
        tabix --csi -p vcf x.gz; zcat x.gz.csi > csi; mv csi x.gz.csi; zip -q -fz zip64 sam; gzip -k sam
    """
    run_script(tmp_path, script)
    files = read_tree(tmp_path) | {
        "zip": create_zip({"r/fastqc_report.html": FASTQC_REPORT % (b"1", b""), "z": b""}),
        "tar": create_tar({"a": b"text"})[:2560],
    }
    generator = random.Random(1)
    for path in sorted(files) * 60:
        content = bytearray(files[path])
        for _ in range(generator.randrange(1, 4)):
            content[generator.randrange(len(content))] = generator.choice([0, 0x80, 0xFF, generator.randrange(256)])
        content = content[: generator.choice([None, None, generator.randrange(len(content))])]
        related_files = {name: each for name, each in files.items() if path.startswith(name)}
        with suppress(NormalizationError):
            assert filter_files(related_files | {path: bytes(content)}).keys() == related_files.keys()


@require_programs("bgzip")
def test_checksum_that_was_taken_before_compression_follows_the_content(tmp_path):
    script = """
        printf %s "$VCF" | tee x.vcf > y.vcf; echo >> y.vcf; tar --mtime=@$TIME -cf x.tar x.vcf
        md5sum x.vcf > x.vcf.md5; sha256sum y.vcf x.tar > SHA256SUMS; bgzip x.vcf; gzip y.vcf x.tar
    """
    run_script(tmp_path / "a", script, VCF=DATED_VCF.decode(), TIME="1700000000")

    run_script(filter_directory(tmp_path / "a"), "gunzip *.gz; md5sum -c x.vcf.md5; sha256sum -c SHA256SUMS")


def test_checksum_of_an_input_that_the_task_has_compressed_is_an_error():
    files = {"x.vcf.gz": gzip.compress(DATED_VCF), "x.md5": hashlib.md5(DATED_VCF).hexdigest().encode()}
    with pytest.raises(NormalizationError, match="or an input's"):
        filter_files(files, input_contents=[DATED_VCF])


@pytest.mark.parametrize(
    ("path", "name"), [("out/CKSUMS", "out/x.vcf"), ("CKSUMS", "x.vcf"), ("sums/CKSUMS", "../out/x.vcf")]
)
def test_checksum_of_an_unknown_algorithm_is_an_error_from_any_working_directory(path, name):
    with pytest.raises(NormalizationError, match=f"'out/x.vcf'.*'{path}'"):
        filter_files({path: f"123456 {len(DATED_VCF)} {name}\n".encode(), "out/x.vcf": DATED_VCF})
