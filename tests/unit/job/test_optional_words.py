"""With max_failed_inputs, the builder's lists leave out omitted inputs. Rendered commands run in real bash."""

import pytest

from forerun import InvalidInputError, Job
from tests.unit.job.test_builder import run_command

IDS = ["a", "a/nested", "it's $(echo x) ]*", "@"]


def add_inputs(job):
    return [job.add_command(task_id, "true", outputs="o") for task_id in IDS]


@pytest.mark.parametrize("present_ids", [IDS, IDS[1:3], IDS[::3], []])
def test_lists_have_only_the_inputs_that_are_present(tmp_path, monkeypatch, present_ids):
    (tmp_path / "list").write_text("".join(f"inputs/{task_id}\n" for task_id in present_ids))
    monkeypatch.setenv("FORERUN_INPUT_LIST", str(tmp_path / "list"))
    job = Job()
    tasks = add_inputs(job)
    job.add_command(
        "join",
        """printf '%s\\n' {plain} {pairs} "[{plain}]" '[{plain}]' {fixed:raw}; cat {plain:file}""",
        plain=[tasks[:2], tasks[2:]],
        pairs=iter(["--first", *(("-V", task["o"]) for task in tasks)]),
        fixed=[1, 2],
        max_failed_inputs=4,
    )
    paths = [f"inputs/{task_id}/o" for task_id in present_ids]
    pairs = [word for path in paths for word in ("-V", path)]
    expected = [*paths, "--first", *pairs, *[f"[{' '.join(paths)}]"] * 2, "1", "2", *paths]
    assert run_command(job, "join", tmp_path).splitlines() == expected


@pytest.mark.parametrize("command", ["cat {v:raw}", "cat <<END\n{v}\nEND"])
def test_list_is_refused_where_it_cannot_be_expanded_at_run_time(command):
    job = Job()
    with pytest.raises(InvalidInputError, match="FORERUN_INPUT_LIST"):
        job.add_command("join", command, v=add_inputs(job), max_failed_inputs=1)


def test_flat_list_of_options_and_tasks_is_refused():
    job = Job()
    first, second, *_ = add_inputs(job)
    with pytest.raises(InvalidInputError, match="which text of this list belongs to which task"):
        job.add_command("join", "tool {v}", v=["-V", first, "-V", second], max_failed_inputs=1)
