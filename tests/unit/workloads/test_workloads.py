from hashlib import sha256

import pytest

from forerun.workloads.check_ledger import compute_digests, find_violations, load_job
from forerun.workloads.generate import Workload


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("nightly", "b303b0362c113a66"),
        ("lab", "fa43bfd7afe877d6"),
        ("panel", "46e4bd299f244f6b"),
        ("mixed", "8b29c8217de7cd9f"),
        ("storm", "3a4cc67354e5f0ad"),
        ("mesh", "e916fd6f36bf2b55"),
    ],
)
def test_generated_files_never_change(tmp_path, name, expected):
    """Figures from different commits are comparable only if their workloads are identical."""
    Workload(name, samples=20).write_job_file(tmp_path / "job")
    assert sha256((tmp_path / "job").read_bytes()).hexdigest().startswith(expected)


@pytest.mark.parametrize("name", ["nightly", "lab"])
def test_output_sizes_can_be_overridden(tmp_path, name):
    def read_sizes(**options):
        Workload(name, samples=1, **options).write_job_file(tmp_path / "job")
        return {task.id: task.synthetic.output_bytes for task in load_job(tmp_path / "job").values()}

    default_sizes, report_size = read_sizes(), {"s00000/report": 5120}
    assert read_sizes(report_bytes=5120) == default_sizes | report_size
    assert read_sizes(output_bytes=16384, report_bytes=5120) == dict.fromkeys(default_sizes, 16384) | report_size


def test_checker_finds_each_kind_of_violation(tmp_path):
    (tmp_path / "job").write_text(
        '{"id": "b", "inputs": ["a"], "synthetic": {}}\n{"id": "a", "synthetic": {}, "corrupt_attempts": 1}\n'
    )
    tasks = load_job(tmp_path / "job")
    first, second = (
        {"id": task_id, "attempt": 2, "digest": digest.hex(), "worker": "x", "auditor": "y"}
        for task_id, digest in compute_digests(tasks).items()
    )

    def list_kinds(*ledger, partial=True):
        return [kind for kind, _ in find_violations(tasks, ledger, partial)]

    assert list_kinds(first, second, partial=False) == []
    assert list_kinds(first, partial=False) == ["not committed"]
    assert list_kinds(second) == ["committed without its inputs"]
    assert list_kinds(first, first) == ["committed twice"]
    assert list_kinds(first | {"id": "c"}) == ["unknown task"]
    assert list_kinds(first | {"digest": second["digest"]}) == ["wrong digest"]
    assert list_kinds(first | {"auditor": "x"}) == ["audited on the same worker"]
    domains = {"format_version": 2, "worker_domain": "a", "auditor_domain": "b"}
    assert list_kinds(first | domains) == []
    assert list_kinds(first | domains | {"auditor_domain": "a"}) == ["audited in the same failure domain"]
    assert list_kinds(first | {"format_version": 2}) == ["missing failure domain"]
    assert list_kinds(first | {"attempt": 1}) == ["corrupt attempt committed"]
