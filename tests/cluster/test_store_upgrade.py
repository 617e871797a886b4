"""The data directories of the release db27b0b open whole. fixtures/write_released_stores.py describes them."""

import fcntl
import re
import shutil
import subprocess
import tarfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from platformdirs import user_cache_path

from forerun import Client
from forerun.errors import InvalidInputError
from forerun.store.etcd.process import find_etcd
from tests.cluster.fixtures.write_released_stores import SCHEDULER_PORT, STORE_PORTS
from tests.harness.coroutines import run_async, wait_until
from tests.harness.disk_damage import flip_bits_at
from tests.harness.faulty_store import build_faulty_module
from tests.harness.stores import run_stores
from tests.harness.support import find_violations, read_ledger, run_forerun, start_forerun

FINISHED_ID = "finished/é %2F"
EXPECTED_JOBS = [
    (FINISHED_ID, "succeeded", 1),
    ("cancelled", "cancelled", 1),
    ("running", "running", 2),
    ("last", "running", 1),
]


@pytest.fixture
def released_stores(tmp_path):
    """Unpacks the archive into tmp_path. By default the stores then get other ports than its etcd members had."""
    with tarfile.open(Path(__file__).with_name("fixtures") / "released-stores.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Absent before Python 3.11.4.
        for member in archive:
            archive.extract(member, tmp_path / "data" if member.name.startswith("store-") else tmp_path)


@pytest.fixture(params=["new ports", "unchanged ports"])
def ports(request):
    if request.param == "new ports":
        yield None
        return
    with open(user_cache_path("forerun", ensure_exists=True) / "upgrade-test.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield [*STORE_PORTS, SCHEDULER_PORT]


async def check_upgrade(cluster):
    await cluster.wait_until_ready()
    jobs = await cluster.client.list_jobs()
    assert [(job.id, job.state, job.run) for job in jobs] == EXPECTED_JOBS
    with Client(cluster.config_directory) as client:
        for name, job in zip(("finished", "cancelled", "running"), jobs, strict=False):
            client.export_results(job.id, ledger=cluster.directory / "ledger")
            expected, actual = (read_ledger(cluster.directory / file) for file in (f"{name}.ledger", "ledger"))
            assert len(expected) >= 5
            assert [{key: new[key] for key in old} for old, new in zip(expected, actual, strict=True)] == expected
    return jobs


def finish_jobs(directory):
    with ExitStack() as stack:
        worker_options = {name: ["--port=0", "--slots=2", f"--failure-domain={name}"] for name in "ab"}
        for name, options in {"scheduler-0": [], **worker_options}.items():
            arguments = ["worker" if options else "scheduler", *options, f"--name={name}", "--listen-host=127.0.0.1"]
            arguments += ["--config", directory / "config", "--data-dir", directory / name]
            stack.enter_context(start_forerun(*arguments, stderr=subprocess.DEVNULL))
        client = stack.enter_context(Client(directory / "config"))
        client.retry("cancelled")
        for (job_id, _, _), name in zip(EXPECTED_JOBS, ("finished", "cancelled", "running", "deleted"), strict=True):
            assert client.wait(job_id, timeout_s=120).state == "succeeded"
            client.export_results(job_id, ledger=directory / "ledger", output_directory=directory / name)
            assert find_violations(directory / f"{name}.jsonl", directory / "ledger") == []
            assert (directory / name / f"{name}-2" / "output").stat().st_size == 5000
        assert client.submit(directory / "finished.jsonl", job_id=FINISHED_ID) == FINISHED_ID


@run_async
async def test_finished_and_running_jobs_survive_the_upgrade(tmp_path, released_stores, ports):
    async with run_stores(tmp_path, start=False, ports=ports) as cluster:
        cluster.start_nodes(*cluster.stores)
        jobs = await check_upgrade(cluster)
        assert len(list(tmp_path.glob("data/store-*/etcd-before-upgrade/1-*/member"))) == 3
        await cluster.restart_stores(*cluster.stores)
        assert await check_upgrade(cluster) == jobs
        finish_jobs(tmp_path)
        assert (await cluster.submit_job("new")).key > jobs[-1].key


@pytest.mark.parametrize("damage", ["bit in a key", "bit in a revision", "unreadable log", "empty disk"])
@run_async
async def test_interrupted_upgrade_with_a_damaged_store(tmp_path, released_stores, ports, damage):
    async with run_stores(tmp_path, start=False, ports=ports) as cluster:
        member_directory = cluster.get_data_dir("store-0") / "etcd" / "1" / "member"
        if damage == "bit in a key":
            assert flip_bits_at(member_directory / "snap" / "db", b"jobs/finished")
        elif damage == "bit in a revision":  # store-0, which lacks the last job, then seems to be the newest.
            data = bytearray((member_directory / "snap" / "db").read_bytes())
            data[re.search(rb"logs/cancelled/0/0{10}\x10.\x18", data, re.DOTALL).end()] ^= 0x40
            (member_directory / "snap" / "db").write_bytes(data)
        elif damage == "unreadable log":
            next(member_directory.glob("wal/*.wal")).write_bytes(b"not a log")
        else:
            shutil.rmtree(cluster.get_data_dir("store-0"))
        cluster.start_nodes("store-0", "store-1", bootstrap=True)
        for name in ("store-0", "store-1"):
            await cluster.wait_for_status(name, lambda status: "waiting for store-2, which" in status.detail)
        assert member_directory.exists() == (damage != "empty disk")

        await cluster.kill_stores("store-1")
        cluster.start_nodes("store-1", "store-2")
        await check_upgrade(cluster)


async def upgrade_without_the_last_job(cluster, is_interrupted):
    """Give store-0 or every store the records of an upgrade from before the old release acknowledged job "last"."""
    originals = (cluster.directory / "data").rename(cluster.directory / "originals")
    for name in cluster.stores:
        shutil.copytree(originals / "store-0", cluster.get_data_dir(name))
        (segment,) = cluster.get_data_dir(name).glob("etcd/1/member/wal/*.wal")
        content = segment.read_bytes()  # Only the log has that job. etcd takes the zeros for a torn write.
        segment.write_bytes(content[: content.index(b"jobs/last") // 512 * 512].ljust(len(content), b"\0"))
    if is_interrupted:
        cluster.start_nodes("store-0", module=build_faulty_module("write_snapshot"))
        cluster.start_nodes("store-1", "store-2")
        await wait_until(lambda: cluster.processes["store-0"].poll())
    else:
        cluster.start_nodes(*cluster.stores)
        await cluster.wait_until_ready()
        assert await cluster.client.find_job("last") is None
        finished = await cluster.client.find_job(FINISHED_ID)

        async def is_log_sealed():
            return any(await cluster.client.list_segments(finished))

        await wait_until(is_log_sealed)
    await cluster.kill_stores(*cluster.stores)
    for name in cluster.stores:
        for path in (cluster.get_data_dir(name) / file_name for file_name in ("records", "generation")):
            if path.exists():
                path.rename(originals / name / path.name)
        if (buckets := cluster.get_data_dir(name) / "blobs/groups").exists():  # The records name its sealed segments.
            shutil.copytree(buckets, originals / name / "blobs/groups", dirs_exist_ok=True)
        cluster.replace_disk(name, originals / name)


@run_async
async def test_job_of_the_old_release_after_an_interrupted_upgrade_survives_the_next(tmp_path, released_stores):
    async with run_stores(tmp_path, start=False) as cluster:
        await upgrade_without_the_last_job(cluster, is_interrupted=True)
        cluster.start_nodes(*cluster.stores)
        await check_upgrade(cluster)
        assert not any(tmp_path.glob("data/*/set-aside"))


@run_async
async def test_job_of_the_old_release_is_set_aside_if_the_new_release_has_written_too(tmp_path, released_stores):
    async with run_stores(tmp_path, start=False) as cluster:
        await upgrade_without_the_last_job(cluster, is_interrupted=False)
        cluster.start_nodes(*cluster.stores)
        await cluster.wait_until_ready()
        (copy,) = tmp_path.glob("data/store-1/set-aside/*")
        run_forerun("salvage", copy, tmp_path / "salvaged")
        run_forerun("restore", tmp_path / "salvaged", "--job=last", "--cluster", cluster.config_directory)
        await check_upgrade(cluster)


@run_async
async def test_upgrade_with_a_torn_log_on_every_store(tmp_path, released_stores):
    for segment in tmp_path.glob("data/store-*/etcd/1/member/wal/*.wal"):
        size = len(segment.read_bytes().rstrip(b"\0"))
        with open(segment, "r+b") as file:
            file.seek(size + -size % 8)
            file.write((4096).to_bytes(8, "little") + b"\x08\x02\x10\x01\x1a\xf9\x1f")  # An entry's header.
    async with run_stores(tmp_path, start=False) as cluster:
        cluster.start_nodes(*cluster.stores)
        await check_upgrade(cluster)


@run_async
async def test_upgrade_waits_while_a_majority_of_logs_is_unreadable(tmp_path, released_stores):
    segments = sorted(tmp_path.glob("data/store-[12]/etcd/1/member/wal/*.wal"))
    intact_content = segments[0].read_bytes()
    for segment in segments:
        assert flip_bits_at(segment, b"jobs/finished")
    async with run_stores(tmp_path, start=False) as cluster:
        cluster.start_nodes(*cluster.stores, bootstrap=True)
        await cluster.wait_for_status("store-0", lambda status: "store-1, store-2 are damaged" in status.detail)
        segments[0].write_bytes(intact_content)
        await cluster.restart_stores("store-1")
        await check_upgrade(cluster)


@pytest.mark.parametrize("output", ["etcd Version: 3.3.25", "etcd Version: 3.4.15", "etcd Version: 3.7.0", "other"])
def test_unsupported_etcd_on_path_is_refused(tmp_path, monkeypatch, output):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho {output}\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    with pytest.raises(InvalidInputError, match=r"etcd (is etcd \d|does not report).*supports etcd from 3.4.16"):
        find_etcd()
