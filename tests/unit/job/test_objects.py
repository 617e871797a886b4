"""How the keys below a prefix become files, and how the builder and sample sheets take URLs."""

import json

import pytest

from forerun import File, InvalidInputError, Job, read_sample_sheet
from forerun.job.compile.objects import build_listing
from forerun.s3.locations import ObjectInfo, S3Location


def list_suffixes(sizes):
    objects = [ObjectInfo(f"run/{key}", size, '"etag"', None, 0) for key, size in sizes.items()]
    return sorted(entry.suffix for entry in build_listing(S3Location("bucket", "run/"), objects).entries)


def test_markers_become_directories_and_empty_objects_files():
    sizes = {"": 0, "a/": 0, "a/b": 1, "empty": 0, "d/e/": 0, "d/": 0, "f": 0, "f/g": 0, "h": 0, "h/": 0, " %2e?": 1}
    assert list_suffixes(sizes) == ["/ %2e?", "/a/b", "/d/e/", "/empty", "/f/g", "/h/"]


@pytest.mark.parametrize(
    "key", ["../a", "a/../b", "a//b", "/a", "./a", "a/..", "a//", "/", "a" * 256, "a\0", "b", "c/"]
)
def test_key_that_cannot_be_a_file_is_named(key):
    with pytest.raises(ValueError, match="the object 's3://bucket/run/") as caught:
        list_suffixes({key: 1, "b/c": 1})
    assert repr(f"s3://bucket/run/{key}") in str(caught.value)


def test_prefix_with_only_markers_is_refused():
    with pytest.raises(ValueError, match="'s3://bucket/run/' has no objects"):
        list_suffixes({"": 0, "a/": 0})


def test_builder_gives_each_literal_url_a_name_of_its_own(tmp_path):
    urls = [
        "s3://b/r/a",
        "s3://b/r/a.bai",
        "s3://b/r/a/",
        "s3://b/r//a",
        "s3://b/x/../r/a",
        "s3://b/r/index/",
        "s3://b/",
    ]
    job = Job()
    job.add_command("t", "cat {paths}", paths=list(map(File, urls)))
    job.write(tmp_path / "job")
    files = json.loads((tmp_path / "job").read_text().splitlines()[-1])["files"]
    names = {source if isinstance(source, str) else source["path"]: name for name, source in files.items()}
    assert list(map(names.get, urls)) == [
        *("files/a", "files/a.bai", "files-2/a", "files-3/a", "files-4/a", "files/index", "files-5/b")
    ]


def test_sample_sheet_keeps_a_url_literal_and_names_another_scheme(tmp_path):
    (path := tmp_path / "sheet.csv").write_text("sample,fastq_1\na,s3://b/x/r.fq\na,s3://b/x//r.fq\nb,gs://b/r.fq\n")
    first, second = read_sample_sheet(path)
    assert [lane.get_path("fastq_1") for lane in first.lanes] == [File("s3://b/x/r.fq"), File("s3://b/x//r.fq")]
    with pytest.raises(InvalidInputError, match="line 4: column 'fastq_1': the scheme gs:// is not supported"):
        second.lanes[0].get_path("fastq_1")
