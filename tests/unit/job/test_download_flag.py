import pytest

from forerun.job.compile.compiler import compile_tasks
from forerun.job.compile.external_files import MIN_DOWNLOAD_BYTES
from forerun.job.format.graph import DOWNLOAD_FLAG
from tests.unit.job.support import create_task, decode_tasks


@pytest.mark.parametrize(
    ("names_by_task", "in_place", "expected_ids"),
    [
        ({"a": ["large"], "b": ["half"], "c": []}, True, ["a"]),
        ({"a": ["half", "other-half"]}, True, ["a"]),
        ({"a": ["large"], "b": ["large"]}, True, []),
        ({"a": ["large"]}, False, []),
    ],
)
def test_task_is_flagged_by_its_share_of_sources(tmp_path, names_by_task, in_place, expected_ids):
    for name, divisor in {"large": 1, "half": 2, "other-half": 2}.items():
        (tmp_path / name).write_bytes(bytes(MIN_DOWNLOAD_BYTES // divisor))
    lines = [
        create_task(task_id, command="true", files={name: {"path": name, "in_place": in_place} for name in names})
        for task_id, names in names_by_task.items()
    ]

    tasks = decode_tasks(compile_tasks(lines, base_directory=tmp_path))

    assert [task_id for task_id, task in tasks.items() if task.flags & DOWNLOAD_FLAG] == expected_ids
