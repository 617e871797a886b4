"""The field `links` of a job file."""

import json

import pytest

from forerun.errors import InvalidInputError

PRODUCER = {"id": "make", "command": "mkdir d; echo a > a; echo b > d/b; head -c 5000000 /dev/zero > large"}


def write_job(tmp_path, **fields):
    lines = [PRODUCER | {"outputs": ["a", "d", "large"]}, {"id": "show", "inputs": ["make"], **fields}]
    (path := tmp_path / "job.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in lines))
    return path


def test_links_replace_the_files_and_directories_of_inputs(client, tmp_path):
    links = {"inputs/make/d": "a", "inputs/make/large": "a", "new/link": "../inputs/make/a"}
    path = write_job(tmp_path, command="cat inputs/make/{d,large} new/link > out", outputs=["out"], links=links)

    assert client.wait(job_id := client.submit(path)).state == "succeeded"

    assert client.read_file(client.list_outputs(job_id)["show"].files[0]) == b"a\na\na\n"
    assert client.explain_task(job_id, "show").links == links


def test_task_with_another_link_is_not_reused(client, tmp_path):
    fields = {"command": "cat link > out", "outputs": ["out"], "files": {"job": __file__}}
    client.wait(first_id := client.submit(write_job(tmp_path, **fields, links={"link": "inputs/make/a"})))

    client.wait(
        job_id := client.submit(write_job(tmp_path, **fields, links={"link": "inputs/make/d/b"}), reuse=first_id)
    )

    assert client.read_file(client.list_outputs(job_id)["show"].files[0]) == b"b\n"


def test_link_below_a_file_fails_its_task(client, tmp_path):
    report = client.wait(client.submit(write_job(tmp_path, command=":", links={"inputs/make/a/link": "b"})))

    assert "collide at 'inputs/make/a'" in report.failures[0].message


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"links": {"../a": "b"}}, "links: '../a' has an empty"),
        ({"links": {"a": ""}}, "the target '' must have 1 to 4,095 bytes"),
        ({"links": {"a": "b", "a/c": "d"}}, "'a' and 'a/c' overlap"),
        ({"links": {"a/c": "b"}, "files": {"a": "."}}, "'a' and 'a/c' overlap"),
        ({"links": {"a": "b"}, "command": None, "synthetic": {}}, "a synthetic task cannot have `links`"),
    ],
)
def test_invalid_links_are_refused(client, tmp_path, fields, expected):
    with pytest.raises(InvalidInputError, match=expected):
        client.submit(write_job(tmp_path, **{"command": ":"} | fields))


@pytest.mark.parametrize("output", ["out", {"pattern": "out/*"}, {"pattern": "**/[adi]*"}, {"pattern": "*"}])
def test_links_are_collected_like_those_that_the_script_makes(client, tmp_path, output):
    links = {"out/a": "../inputs/make/a", "out/d": "../inputs/make/d", "out/inner/large": "../../inputs/make/large"}
    path = write_job(tmp_path, command="wc -c < out/a > out/a.index", outputs=[output], links=links)

    report = client.wait(client.submit(path))

    assert report.failures == []
    sizes = {file.path: file.size for file in client.list_outputs(report.job_id)["show"].files}
    assert sizes == {"out/a": 2, "out/a.index": 2, "out/d/b": 2, "out/inner/large": 5_000_000}
