"""The real consumers of each format notice nothing of a filter but the values that it overwrites."""

import io
import tarfile

import pytest

from tests.harness.programs import require_programs
from tests.unit.normalize.support import filter_directory, filter_files, read_tree, run_script
from tests.unit.normalize.test_headers import (
    FIXED_VCF_LINES,
    PROGRAM_LINES,
    VARIABLE_VCF_LINES,
    create_files,
    create_sam,
    create_vcf,
)

PACKERS = {
    "gnu": "tar -cf $archive",
    "posix": "tar --format=posix -cf $archive",
    "mtime_only": "tar --format=posix --pax-option=delete=atime,delete=ctime -cf $archive",
    "python": "python3 -m tarfile -c $archive",
    "zip": "zip -q $archive",
    "zip_without_extra_fields": "zip -qX $archive",
}


@require_programs("PicardCommandLine", "cutadapt")
def test_reports_keep_every_line_and_field(tmp_path):
    script = """
        PicardCommandLine MarkDuplicates -I x.sam -O /dev/null -M metrics --TMP_DIR $(mktemp -du) 2> /dev/null; rm x.sam
        printf '@r\nACGT\n+\nFFFF\n' | cutadapt -a AGATCGGAAGAGC -o /dev/null - > log
    """
    original = create_files(tmp_path / "a", "x.sam", create_sam(1, ""), script)

    filtered = filter_directory(original)

    query = "awk '{ print NF }' metrics log; sed -n 8p metrics; wc -c metrics; grep -n 'Total reads' log"
    assert run_script(filtered, query) == run_script(original, query)
    assert run_script(filtered, "sed -n 4p metrics") == b"# Started on: Sat Jan 01 00:00:00 UTC 2000\n"


@pytest.mark.parametrize("names", [["auto"], ["command-lines"], ["auto", "command-lines"]])
def test_headers_keep_every_line_and_key(names):
    files = {"vcf": create_vcf(1, [line for line, _, _ in FIXED_VCF_LINES + VARIABLE_VCF_LINES])}
    files["sam"] = create_sam(1, PROGRAM_LINES[0])

    def list_keys(contents):
        lines = b"".join(contents.values()).splitlines()
        return [
            (line.partition(b"=")[0], line.count(b',Version="4.5"'), line.count(b"\t"))
            for line in lines
            if b"@PG" not in line
        ]

    filtered = filter_files(files, names)

    assert all(filtered[name] != files[name] for name in files)
    assert list_keys({name: filtered[name] for name in files}) == list_keys(files)
    assert filtered["sam"].count(b"\t") == files["sam"].count(b"\t")


@require_programs("python3")
@pytest.mark.parametrize("packer", ["gnu", "posix", "mtime_only", "python"])
def test_tar_members_keep_their_offsets_and_can_be_deleted_or_appended(tmp_path, packer):
    script = f"seq 15000 > calls; seq 300 > names; archive=x.tar; {PACKERS[packer]} calls names; rm calls names"
    run_script(original := tmp_path / "a", script)

    filtered = filter_directory(original)

    assert read_tree(filtered) != read_tree(original)
    query = "wc -c x.tar; tar -tRf x.tar; tar --delete -f x.tar names; seq 9 > new; tar -rf x.tar new; tar -xOf x.tar"
    assert run_script(filtered, query) == run_script(original, query)


@pytest.mark.parametrize("mtime", [1.5, 1_700_000_000.123456])
def test_pax_header_keeps_its_blocks_if_its_time_crosses_their_boundary(mtime):
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
        for length in range(460, 510):
            (info := tarfile.TarInfo("n" * length)).mtime = mtime
            archive.addfile(info)

    def list_members(content):
        with tarfile.open(fileobj=io.BytesIO(content)) as archive:
            return [(each.name, each.offset, each.offset_data) for each in archive], {each.mtime for each in archive}

    members, (new_mtime,) = list_members(filter_files({"x": buffer.getvalue()})["x"])

    assert members == list_members(buffer.getvalue())[0] and new_mtime != mtime


@require_programs("python3", "rsync", "zip", "unzip")
@pytest.mark.parametrize("packer", PACKERS)
def test_extracted_members_suit_gzip_zip_and_rsync(tmp_path, packer):
    suffix, unpacker = ("zip", "unzip -q") if "zip" in packer else ("tar", "tar -xf")
    pack = "echo {} | tee call > call.index; archive={}." + f"{suffix}; {PACKERS[packer]} call call.index; rm call*"
    run_script(tmp_path / "a", f"{pack.format('0/1', 'old')}; {pack.format('1/1', 'new')}")
    script = f"""
        for name in old new; do mkdir $name; (cd $name; {unpacker} ../$name.{suffix}); done
        [[ ! new/call.index -ot new/call ]]; rsync -a new/ old/; gzip old/call; zcat old/call.gz
        python3 -m zipfile -c again.zip new
    """

    assert run_script(filter_directory(tmp_path / "a"), script) == b"1/1\n"


@require_programs("samtools")
@pytest.mark.parametrize("version", ["2.1", "3.0", "3.1"])
def test_cram_header_can_still_grow_in_place(tmp_path, version):
    script = f"samtools view --no-PG -O cram,no_ref,version={version} -o x.cram x.sam 2> /dev/null; rm x.sam"
    original = create_files(tmp_path / "a", "x.sam", create_sam(1, PROGRAM_LINES[0]), script)

    filtered = filter_directory(original)

    assert read_tree(filtered) != read_tree(original)
    query = """
        { samtools view --no-PG -H x.cram; printf '@CO\t%s\n' $(md5sum < /dev/null); } > header
        samtools reheader --no-PG -i header x.cram; samtools view --no-PG -h x.cram | grep -v ^@PG
    """
    assert run_script(filtered, query) == run_script(original, query)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the time of an archive depends only on its content")
def test_member_of_the_later_archive_stays_newer():
    def filter_time(name, mtime):
        with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
            (info := tarfile.TarInfo(name)).mtime = mtime
            archive.addfile(info)
        with tarfile.open(fileobj=io.BytesIO(filter_files({"x": buffer.getvalue()})["x"])) as archive:
            return archive.next().mtime

    for earlier, later in "ab", "ba":
        assert filter_time(earlier, 1_700_000_000) < filter_time(later, 1_800_000_000)


@require_programs("zip", "unzip")
def test_archives_of_one_task_have_one_time(tmp_path):
    script = "echo a > x.bam; echo b > x.bai; echo c > x.csi; tar -czf a.tgz x.bam; tar -cf b.tar x.bai; zip -q c x.csi"
    run_script(tmp_path / "a", f"{script}; rm x.*")

    times = run_script(filter_directory(tmp_path / "a"), "tar -xf a.tgz; tar -xf b.tar; unzip -q c; stat -c %Y x.*")

    assert times.split() == times.split()[:1] * 3
