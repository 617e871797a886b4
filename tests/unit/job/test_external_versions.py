"""An open job reads one version of each source and image file, whichever submission names it."""

import os
import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from forerun.errors import InvalidInputError
from forerun.job.compile.appends import INDEX_FORMAT, JobTail
from tests.images import create_base_layer, create_image, create_tar
from tests.unit.job.test_appends import OpenJob


def create_reader(task_id, path, in_place=True):
    return {"id": task_id, "command": "true", "files": {"data": {"path": str(path), "in_place": in_place}}}


@pytest.fixture
def references(tmp_path):
    (directory := tmp_path / "references").mkdir()
    (directory / "panel.bed").write_text("version 1")
    os.utime(directory / "panel.bed", (0, 1))
    return directory


@pytest.mark.parametrize("second_name", ["panel.bed", "."])
@pytest.mark.parametrize("first_name", ["panel.bed", "."])
def test_overwritten_source_is_refused_until_it_is_restored(references, first_name, second_name):
    job, second = OpenJob([create_reader("s1", references / first_name)]), create_reader("s2", references / second_name)
    job.append([{"id": "unrelated", "synthetic": {}}])
    (references / "panel.bed").write_text("version 2")

    with pytest.raises(InvalidInputError, match=r"panel\.bed.* has changed since an earlier submission"):
        job.append([second])

    (references / "panel.bed").write_text("version 1")
    os.utime(references / "panel.bed", (0, 1))
    assert job.append([second]).manifest.task_count == 3


def test_source_directory_is_refused_while_it_has_another_file(references):
    job = OpenJob([create_reader("s1", references)])
    (references / "extra.bed").touch()

    with pytest.raises(InvalidInputError, match="has changed"):
        job.append([create_reader("s2", references)])

    (references / "extra.bed").unlink()
    job.append([create_reader("s2", references)])


def test_link_to_another_source_is_refused(references):
    (link := references / "current.bed").symlink_to("panel.bed")
    job = OpenJob([create_reader("s1", link)])
    (references / "panel-2.bed").write_text("version 2")
    link.unlink()
    link.symlink_to("panel-2.bed")

    with pytest.raises(InvalidInputError, match="has changed"):
        job.append([create_reader("s2", link)])

    job.append([create_reader("s2", references / "panel-2.bed")])


@pytest.mark.parametrize("order", [1, -1])
def test_file_below_a_link_to_another_directory_is_refused(references, order):
    (link := references.with_name("current")).symlink_to(references)
    first, second = [link, link / "panel.bed"][::order]
    job = OpenJob([create_reader("s1", first)])
    link.unlink()
    link.symlink_to(shutil.copytree(references, references.with_name("next")))

    with pytest.raises(InvalidInputError, match="has changed"):
        job.append([create_reader("s2", second)])


def test_concurrent_append_of_another_version_is_refused_when_it_is_linked(references):
    job = OpenJob([])
    outdated = job.compile([create_reader("s1", references)])
    (references / "panel.bed").write_text("version 2")
    job.append([create_reader("s2", references)])

    with pytest.raises(InvalidInputError, match="has changed"):
        outdated.relink(job.tail)


def test_stored_file_may_be_rewritten_for_each_append(tmp_path):
    job, path = OpenJob([]), tmp_path / "parameters.json"
    for name in "s1", "s2":
        path.write_text(name)
        job.append([create_reader(name, path, in_place=False)])

    assert len({digest for each in job.tail.manifests for digest in each.file_digests}) == 2


def test_image_file_may_be_saved_again_but_not_replaced(tmp_path):
    def append_with_image(task_id, release, tag):
        path.write_bytes(create_image([create_base_layer(), create_tar({"release": release})], tag=tag))
        job.append([{"id": task_id, "command": "true", "image": str(path)}])

    job, path = OpenJob([]), tmp_path / "caller.tar"
    append_with_image("s1", b"1.0", "caller:1.0")
    append_with_image("s2", b"1.0", "caller:latest")

    with pytest.raises(InvalidInputError, match=r"the image .* has changed"):
        append_with_image("s3", b"2.0", "caller:latest")


@pytest.mark.xfail(reason="a rewritten reference cannot be told from a rewritten scratch file", strict=True)
def test_stored_reference_that_is_overwritten_between_appends_has_one_version(references):
    job = OpenJob([create_reader("s1", references / "panel.bed", in_place=False)])
    (references / "panel.bed").write_text("version 2")

    with suppress(InvalidInputError):
        job.append([create_reader("s2", references / "panel.bed", in_place=False)])

    assert len({digest for each in job.tail.manifests for digest in each.file_digests}) == 1


@pytest.mark.xfail(reason="version 1 of submission-index has no versions", strict=True)
def test_source_of_a_submission_of_an_earlier_release_is_bound(references):
    job = OpenJob([create_reader("s1", references)])
    index = INDEX_FORMAT.decode(job.blobs[digest := job.first.manifest.index_digest])
    job.blobs[digest], job.tail = INDEX_FORMAT.encode(replace(index, versions={})), JobTail(job.tail.read_blobs)
    job.tail.add_manifests([job.first.manifest])
    (references / "panel.bed").write_text("version 2")

    with pytest.raises(InvalidInputError, match="has changed"):
        job.append([create_reader("s2", references)])
