"""Workers that each see their own copy of a directory or file, by default /usr/local/bin."""

import pytest

from tests.faults.cluster import build_bind_prefix
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, list_suspected_workers

TASK_IDS = [f"task-{index}" for index in range(1, 9)]


@pytest.fixture
def cluster(open_cluster, require_mount_namespaces):
    with open_cluster(worker_count=0) as cluster:
        yield cluster


def write_files(cluster, hosts, files):
    """Install executable files by renaming, as a package manager does. files has the text of each by its name."""
    for host in hosts:
        (directory := cluster.directory / f"host-{host}").mkdir(exist_ok=True)
        for name, text in files.items():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (new_path := cluster.directory / "new").write_text(text)
            new_path.chmod(0o755)
            new_path.rename(directory / name)


def add_hosts(cluster, hosts, files, target="/usr/local/bin", binds=(), prefix=(), **options):
    """Return the names of their workers. binds has the source and the target of each further bind mount."""
    write_files(cluster, hosts, files)
    workers = []
    for host in hosts:
        mounts = [(cluster.directory / f"host-{host}", target), *binds]
        bind_prefix = [word for each in mounts for word in build_bind_prefix(*each)]
        workers += cluster.add_workers(1, domain=host, prefix=[*bind_prefix, *prefix], **options)
    cluster.wait_until_ready()
    return workers


def start_job(cluster, first_command, later_command=None, **fields):
    """Return the job once its first task is committed. The others, TASK_IDS, wait behind a barrier."""
    tasks = [create_command("task-0", first_command, **fields), create_command("barrier", BARRIER, "touch output")]
    tasks += [create_command(each, later_command or first_command, inputs=["barrier"], **fields) for each in TASK_IDS]
    (job := SubmittedJob(cluster, tasks)).wait_for_commits(1)
    return job


def collect_outputs(cluster, job):
    """Run job to its end, which no audit may fail, and return its distinct outputs."""
    assert job.run_to_end().audit_failure_count == 0 and list_suspected_workers(cluster) == []
    return {output.strip() for task_id, output in job.read_outputs().items() if task_id != "barrier"}


def list_executing_workers(job, task_ids=TASK_IDS):
    ledger = job.read_ledger()
    return {ledger[task_id][role] for task_id in task_ids for role in ("worker", "auditor")}
