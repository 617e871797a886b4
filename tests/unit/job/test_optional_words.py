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


def add_counts(job, step="count"):
    return [job.add_command(f"s{index}/{step}", "true", outputs="n") for index in (1, 2, 3)]


@pytest.mark.parametrize(
    "names", [["s1", "s2", "s3"], ("Ann", "Bob", "Cy"), ["gene", "s1", "s2", "s3"], "s1,s2,s3", [("-n", 1)] * 3, None]
)
def test_value_that_is_parallel_to_a_list_of_tasks_is_refused(names):
    job = Job()
    values = {"names": names or add_counts(job, "name"), "counts": add_counts(job)}
    job.add_command("complete", "paste {names:file} <(cat {counts})", **values)
    with pytest.raises(InvalidInputError, match="one sample's data to another"):
        job.add_command("join", "paste {names:file} <(cat {counts})", max_failed_inputs=1, **values)


def test_tuple_of_two_tasks_is_refused():
    job = Job()
    pairs = list(zip(add_counts(job, "tumor"), add_counts(job, "normal"), strict=True))
    with pytest.raises(InvalidInputError, match="a tuple of several tasks"):
        job.add_command("join", "tool {pairs}", pairs=pairs, max_failed_inputs=1)


def test_pairs_stay_aligned_and_a_wrapped_list_stays_whole(tmp_path, monkeypatch):
    (tmp_path / "list").write_text("inputs/s1/count\ninputs/s3/count\n")
    monkeypatch.setenv("FORERUN_INPUT_LIST", str(tmp_path / "list"))
    job, names = Job(), ["s1", "s2", "s3"]
    pairs = zip(names, add_counts(job), strict=True)
    job.add_command("join", "echo {names}; paste - - < {pairs:file}", names=[names], pairs=pairs, max_failed_inputs=1)
    assert run_command(job, "join", tmp_path) == "s1 s2 s3\ns1\tinputs/s1/count/n\ns3\tinputs/s3/count/n\n"


@pytest.mark.parametrize("task_count", [1, 2])
def test_value_that_is_parallel_to_a_list_of_tasks_and_files_is_refused(tmp_path, task_count):
    job = Job()
    counts = [*add_counts(job)[:task_count], tmp_path / "control"]
    names = ["Ann", "Bob", "Cy"][: len(counts)]
    with pytest.raises(InvalidInputError, match="one sample's data to another"):
        job.add_command("join", "paste {names:file} <(cat {counts})", names=names, counts=counts, max_failed_inputs=1)


SAMPLES = ["alice", "bob", "carol", "dave"]


def add_lanes(job, has_groups=True):
    return [
        job.add_command(f"{name}/count-L{index % 2}", "true", outputs="n", group=name if has_groups else None)
        for index, name in enumerate(SAMPLES)
    ]


@pytest.mark.parametrize("has_groups", [True, False])
@pytest.mark.parametrize(
    "header", [["gene", *SAMPLES], "gene\t" + "\t".join(SAMPLES).upper(), ["chrom", "pos", "P1", "P2", "P3", "P4"]]
)
def test_header_is_refused_whatever_else_the_task_ids_differ_in(header, has_groups):
    job = Job()
    counts = add_lanes(job, has_groups)
    with pytest.raises(InvalidInputError, match="one sample's data to another"):
        job.add_command("a", "echo {header}; cat {counts}", header=header, counts=counts, max_failed_inputs=1)
    with pytest.raises(InvalidInputError, match="one sample's data to another"):
        job.add_command("b", "echo {header}; cat inputs/*/*/n", header=header, inputs=counts, max_failed_inputs=1)


def test_values_that_cannot_have_an_entry_for_each_sample_are_accepted(tmp_path):
    job = Job()
    values = {"counts": [*add_lanes(job), tmp_path], "flags": ["-a", "-b"], "control": "alice", "title": "a b c d e"}
    job.add_command("join", "tool {counts} {flags} {control} {title}", max_failed_inputs=1, **values)
    assert job.task_count == len(SAMPLES) + 1


@pytest.mark.parametrize("create_item", [lambda path: 0.5, lambda path: path, lambda path: ("--index", path)])
def test_flat_list_with_an_item_for_each_task_is_refused(tmp_path, create_item):
    job = Job()
    items = [each for task in add_lanes(job) for each in (task, create_item(tmp_path))]
    with pytest.raises(InvalidInputError, match="which text of this list belongs to which task"):
        job.add_command("join", "tool {items}", items=items, max_failed_inputs=1)


@pytest.mark.parametrize("has_families", [True, False])
def test_joined_names_are_refused_unless_wrapped_twice(has_families):
    job, names = Job(), ",".join(SAMPLES)
    groups = ["F1", "F1", "F2", "F2"] if has_families else SAMPLES
    counts = [job.add_command(f"{each}/n", "true", outputs="n", group=groups[i]) for i, each in enumerate(SAMPLES)]
    for values in ({"x": names}, {"x": [f"--names={names}"]}, {"x": "", "environment": {"NAMES": names}}):
        with pytest.raises(InvalidInputError, match="one sample's data to another"):
            job.add_command("join", "tool {x} {counts}", counts=counts, max_failed_inputs=1, **values)
    job.add_command("join", "tool {x} {counts}", counts=counts, max_failed_inputs=1, x=[[names]])


@pytest.mark.parametrize("present_count", [0, 3])
@pytest.mark.parametrize(
    "command",
    [
        "show() { printf '<%s>' {v}; }; export -f show; echo | xargs bash -c show",
        """show() { printf '<%s>' "{v}"; }; env -i bash -c "$(declare -f show); show" """,
        """IFS=$'\\n\\t'; printf '<%s>' "{v}" '{v}' a{v}z # last""",
        "shopt -s extglob\nprintf '<%s>' {v} @(none); cat <<END\n$# it's\nEND",
    ],
)
def test_list_expands_as_without_the_omitted_tasks(tmp_path, monkeypatch, command, present_count):
    (tmp_path / "list").write_text("".join(f"inputs/{task_id}\n" for task_id in IDS[:present_count]))
    monkeypatch.setenv("FORERUN_INPUT_LIST", str(tmp_path / "list"))
    job = Job()
    items = [(text, task) for text, task in zip(["", "~", "a\n{b,c}", "-V"], add_inputs(job), strict=True)]
    job.add_command("actual", command, v=items, max_failed_inputs=4)
    job.add_command("expected", command, v=items[:present_count])
    assert run_command(job, "actual", tmp_path) == run_command(job, "expected", tmp_path)


@pytest.mark.parametrize("repeats_normals", [False, True])
def test_list_of_tasks_that_is_parallel_to_inputs_is_refused(repeats_normals):
    job = Job()
    tumors, normals = add_counts(job, "tumor"), add_counts(job, "normal")
    inputs, command = tumors + normals * repeats_normals, "paste <(cat inputs/*/tumor/n) <(cat {normals})"
    with pytest.raises(InvalidInputError, match="one sample's data to another"):
        job.add_command("join", command, inputs=inputs, normals=normals, max_failed_inputs=1)
    job.add_command("wrapped", command, inputs=inputs, normals=[[normals]], max_failed_inputs=1)
    job.add_command("same", command, inputs=[*normals, tumors[0]], normals=normals, max_failed_inputs=1)


@pytest.mark.parametrize(
    ("steps", "create_items"),
    [
        (("lane1", "lane2"), lambda tasks: [["name", tasks]]),
        (("lane1", "lane2"), lambda tasks: ["name", tasks]),
        (("tumor", "normal"), lambda tasks: [tasks]),
    ],
)
def test_table_with_several_tasks_in_a_row_is_refused(steps, create_items):
    job = Job()
    rows = [[job.create_group(name).add_command(step, "true", outputs="n") for step in steps] for name in SAMPLES]
    with pytest.raises(InvalidInputError, match="with max_failed_inputs"):
        job.add_command("join", "tool {v}", v=[each for row in rows for each in create_items(row)], max_failed_inputs=1)


def test_nested_lists_of_shards_are_accepted():
    job, steps = Job(), ["chr1", "chr2", "chrX"]
    rows = [[job.create_group(name).add_command(step, "true", outputs="n") for step in steps] for name in SAMPLES]
    job.add_command("shards", "tool {v}", v=rows, max_failed_inputs=1)
    job.add_command("options", "tool {v}", v=["--cases", rows[:2], "--controls", rows[2:]], max_failed_inputs=1)
    assert job.task_count == 14


def test_header_in_a_tuple_is_not_wrapped():
    job = Job()
    with pytest.raises(InvalidInputError, match="one sample's data to another"):
        job.add_command("a", "echo {x}; cat {v}", x=[("gene", *SAMPLES)], v=add_lanes(job), max_failed_inputs=1)
