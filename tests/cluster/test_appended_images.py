"""An open job resolves each image name once, and an append changes no earlier ledger line."""

import subprocess

import pytest

from forerun import InvalidInputError
from forerun.client.api import prepare_job
from tests.cluster.test_open_jobs import OpenJob, create_command
from tests.harness.support import read_ledger


def create_reader(task_id, name):
    return create_command(task_id, "cat /release > output", image=f"docker://{name}", entrypoint=False)


def add_alias(crane, name):
    subprocess.check_call([crane, "tag", name, "alias"])
    return f"{name.rpartition(':')[0]}:alias"


def test_each_name_of_one_image_keeps_its_digest(client, tmp_path, crane, push_image):
    alias = add_alias(crane, name := push_image(b"old"))
    job = OpenJob(client, tmp_path, [create_reader("s1/name", name), create_reader("s1/alias", alias)])
    add_alias(crane, push_image(b"new"))

    job.append([create_reader("s2/name", name), create_reader("s2/alias", alias)])

    assert job.finish().committed_count == 4
    assert set(job.read_outputs().values()) == {b"old"}


def test_append_that_resolved_a_name_beside_another_is_refused_until_it_is_repeated(client, tmp_path, push_image):
    job, name = OpenJob(client, tmp_path, []), push_image(b"old")
    path = job.write_file([create_reader("s1", name)])
    prepared = prepare_job(path, 1, tail=client.read_job_tail(job.id))
    job.append([create_reader("s2", push_image(b"new"))])

    with pytest.raises(InvalidInputError, match="repeat this append"):
        client.submit(prepared, append=job.id)
    client.submit(path, append=job.id)

    job.finish()
    assert job.read_outputs() == {"s1": b"new", "s2": b"new"}


def test_ledger_is_resumed_after_an_append_with_another_name_of_the_image(client, tmp_path, crane, push_image):
    job = OpenJob(client, tmp_path, [create_reader("s1", name := push_image(b"old"))])
    job.wait_until_idle()
    client.export_results(job.id, ledger=(ledger := tmp_path / "ledger"))
    job.append([create_reader("s2", add_alias(crane, name))])
    job.finish()

    client.export_results(job.id, ledger=ledger, follow=True)

    assert [each["id"] for each in read_ledger(ledger)] == ["s1", "s2"]


def test_appended_command_must_choose_whether_it_uses_the_entry_point(client, tmp_path, push_image):
    job = OpenJob(client, tmp_path, [], image=f"docker://{push_image(b'old')}")
    task = create_command("s1", "cat /release > output")

    with pytest.raises(InvalidInputError, match="has the entry point"):
        job.append([task])
    job.append([task | {"entrypoint": False}])

    job.finish()
    assert job.read_outputs() == {"s1": b"old"}
