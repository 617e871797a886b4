"""Images from a real registry, and SIF files that Apptainer has built."""

import os
import re
import subprocess
from hashlib import sha256

import pytest

from forerun import InvalidInputError, Job
from forerun.programs import find_program
from tests.harness.support import run_forerun, write_job_file
from tests.images import create_base_layer, create_image, create_tar

SCRIPT = 'echo "$(tool) $FROM_DOCKER $FROM_DEFINITION $OMP_NUM_THREADS $OVERRIDDEN ${RUNSCRIPT:-exec}" > out'
DEFINITION = """Bootstrap: docker-archive
From: {archive}
%environment
    export FROM_DEFINITION="$FROM_DOCKER-extended" OMP_NUM_THREADS=64 OVERRIDDEN=image
%runscript
    RUNSCRIPT=run exec "$@"
"""


def run_job(client, job, **options):
    report = client.wait(job_id := client.submit(job, **options))
    assert report.state == "succeeded", report.failures
    return job_id, {result.id: result for result in client.iterate_results(job_id)}


def build_release_job(image):
    job = Job("release", image=image, entrypoint=False)
    job.add_command("header", "cat /release > out", outputs="out")
    job.add_command("task", "cat /release > out", outputs="out", image=image)
    return job


def test_name_is_resolved_at_each_submission_and_pulled_once(client, push_image, image_cache):
    job = build_release_job(f"docker://{(name := push_image(b'old'))}")
    first_id, results = run_job(client, job)
    (archive,) = image_cache.glob("*.tar")
    inode = archive.stat().st_ino

    assert [each.read_text() for each in results.values()] == ["old", "old"]
    (tag,) = {each.record.tools.image_tag for each in results.values()}
    assert re.fullmatch(f"{re.escape(name)}@sha256:[0-9a-f]{{64}}", tag)
    assert client.preview_reuse(job, [first_id]).reasons == []
    assert archive.stat().st_ino == inode

    push_image(b"new")
    assert [each.read_text() for each in run_job(client, job, reuse=[first_id])[1].values()] == ["new", "new"]
    assert run_job(client, build_release_job(f"docker://{tag}"))[1]["task"].read_text() == "old"


def test_cached_digest_needs_no_registry(client, push_image, monkeypatch):
    tag = run_job(client, build_release_job(f"docker://{push_image(b'old')}"))[1]["task"].record.tools.image_tag
    monkeypatch.setenv("PATH", "")

    assert run_job(client, build_release_job(f"docker://{tag}"))[1]["task"].read_text() == "old"


def test_bad_name_is_refused_with_its_line(tmp_path, push_image):
    name = push_image(b"old")
    for image, expected in [
        (f"{name}-absent", "MANIFEST_UNKNOWN"),
        ("--help me", "could not parse reference"),
        (name, f"the image '{name}@sha256:"),  # It has an entry point.
    ]:
        task = {"id": "a", "command": "true > out", "outputs": ["out"], "image": f"docker://{image}"}
        stderr = run_forerun("validate", write_job_file(tmp_path / "job.jsonl", [task]), expected_status=2).stderr
        assert expected in " ".join(stderr.split()) and "line" in stderr


@pytest.fixture(scope="module")
def sif_file(tmp_path_factory):
    """A SIF file, and the directory of Apptainer's programs."""
    apptainer, directory = find_program("apptainer", "apptainer"), tmp_path_factory.mktemp("sif")
    files = {"opt/bin/tool": b"#!/bin/bash\necho tool", "usr/bin/sh": "bash", "opt/link": ("opt/bin/tool",)}
    image = create_image([create_base_layer(), create_tar(files)], Env=["PATH=/opt/bin:/usr/bin", "FROM_DOCKER=a b"])
    (archive := directory / "image.tar").write_bytes(image)
    (definition := directory / "image.def").write_text(DEFINITION.format(archive=archive))
    environment = {"PATH": f"{apptainer.parent}:{os.environ['PATH']}", "HOME": str(directory)}
    subprocess.run([apptainer, "build", path := directory / "tool.img", definition], env=environment, check=True)
    return path, apptainer.parent


@pytest.fixture
def sif_path(sif_file, image_cache, monkeypatch):
    monkeypatch.setenv("PATH", f"{os.environ['PATH']}:{sif_file[1]}")  # For unsquashfs.
    return sif_file[0]


def test_sif_file_runs_with_its_environment(client, sif_path, image_cache):
    job = Job("sif", image=sif_path, environment={"OVERRIDDEN": "job 'quoted'"})
    for name, options in ("exec", {}), ("run", {"entrypoint": True}):
        job.add_command(name, SCRIPT, outputs="out", **options)

    job_id, results = run_job(client, job)

    for name, result in results.items():
        assert result.read_text() == f"tool a b a b-extended 1 job 'quoted' {name}\n"
        assert result.record.tools.image_tag == f"tool.img@sha256:{sha256(sif_path.read_bytes()).hexdigest()}"
    (archive,) = image_cache.glob("*.tar")
    archive.write_bytes(archive.read_bytes()[:10_000])
    assert len(results) == 2 and client.preview_reuse(job, [job_id]).reasons == []  # A new conversion is equal.


@pytest.mark.parametrize("damage", ["header", "truncated", "content"])
def test_damaged_sif_file_is_refused(client, sif_path, tmp_path, damage):
    data = sif_path.read_bytes()
    middle = len(data) // 2
    damaged = {
        "header": data[:90],
        "truncated": data[:middle],
        "content": data[:middle] + bytes(99) + data[middle + 99 :],
    }
    (path := tmp_path / "damaged.sif").write_bytes(damaged[damage])

    with pytest.raises(InvalidInputError, match="unsquashfs exited" if damage == "content" else "not a complete SIF"):
        client.submit(build_release_job(path))
