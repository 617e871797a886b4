"""P1 to P5 hold with a faulty bucket. No object that a job needs is deleted, and no other stays."""

import asyncio
import signal
from collections import Counter
from contextlib import contextmanager
from hashlib import sha256

import pytest

from forerun.blobs.pieces import MAX_DIRECT_DOWNLOADERS
from forerun.blobs.protocol import CHUNK_BYTES
from forerun.errors import InvalidInputError
from forerun.sink.objects.names import MIN_OBJECT_BYTES, RECEIPT_NAME
from forerun.sink.objects.submission import ObjectUpload
from forerun.worker.transfer.swarm import MIN_SHARED_PIECES
from tests.faults.cluster import SLOT_COUNT
from tests.faults.faulty_objects import FLAG_NAME
from tests.faults.jobs import SubmittedJob, create_command
from tests.faults.load import DAY_MS
from tests.faults.test_turnover import add_waiting_join
from tests.harness.objects import SIZE, BucketView, create_content, create_producer, list_large_store_files
from tests.harness.support import find_paths, run_forerun, start_forerun, wait_until, write_job_file

FAULTY_MODULE = ("tests.faults.faulty_objects",)
BLOCKED_TASK = create_command("blocked", "echo > output", cpus=2 * SLOT_COUNT)  # Keeps its job running.


@pytest.fixture
def view(s3_server, s3_bucket):
    return BucketView(s3_server, s3_bucket)


@pytest.fixture
def open_bucket_cluster(open_cluster, s3_proxy, view):
    @contextmanager
    def open_with_bucket(**options):
        with open_cluster(**{"worker_count": 2, "scheduler_count": 1} | options, bucket=view.url) as cluster:
            s3_proxy.requests.clear()
            yield cluster
            assert not list_large_store_files(cluster.directory)
            writes = [each for each in s3_proxy.requests if each.method == "PUT"]
            uploads = [each for each in writes if each.body_bytes or not each.key.endswith(f"/{RECEIPT_NAME}")]
            assert all(each.headers["If-None-Match"] == "*" for each in uploads)
            assert max(Counter(each.key for each in uploads).values(), default=1) == 1
            for path in cluster.directory.glob("*.log"):
                assert "Signature" not in (text := path.read_text()) and view.server.access_key not in text

    return open_with_bucket


def wait_for_sweeps(proxy, owner="job-"):
    """Return once a whole sweep of an owner has begun and ended after this call."""
    start = len(proxy.requests)
    wait_until(lambda: sum(f"%2F{owner}" in each.query for each in proxy.requests[start:]) >= 2)


def check_outputs(job, *labels):
    assert job.read_outputs() == {label: create_content(label).decode() for label in labels}


def create_pair(**consumer_fields):
    """The edge connects two groups, so the producer's output is a cut."""
    consumer = create_command("consumer", "wc -c < inputs/*/output > output", inputs=["producer"], **consumer_fields)
    return [create_producer("producer", group="first"), consumer]


def write_file_job(directory, label):
    (directory / label).write_bytes(create_content(label))
    task = create_command("size", "wc -c < reference > output", files={"reference": label})
    return write_job_file(directory / f"{label}.jsonl", [task])


def test_failed_and_damaged_requests_leave_one_intact_object_for_each_blob(open_bucket_cluster, s3_proxy, view):
    cases = {
        "throttled": [("throttle", "PUT"), ("throttle", "GET")],
        "cut-off": [("drop_request", "PUT"), ("drop_response", "GET")],
        "unacknowledged": [("drop_response", "PUT")],
        "damaged": [("flip_upload", "PUT")],
        "misread": [("flip_download", "GET")],
        "late": [("flip_upload", "PUT"), ("late_upload", "PUT")],
    }
    with open_bucket_cluster() as cluster:
        jobs = {}
        for label, kinds in cases.items():
            faults = [s3_proxy.add_fault(*kind, key=owner, count=2) for kind in kinds for owner in ("job-", "upload-")]
            (cluster.directory / label).write_bytes(create_content(f"{label}-file"))
            jobs[label] = SubmittedJob(cluster, [create_producer(label, files={"reference": label})], label)
            assert jobs[label].run_to_end().recomputed_count == 0
            assert all(fault.hit_count == 2 for fault in faults)
        assert s3_proxy.deliver_late_uploads() == [200] * 4

        wait_until(lambda: view.has_exactly(*(create_content(each + end) for each in cases for end in ("", "-file"))))
        for label, job in jobs.items():
            s3_proxy.add_fault("flip_download", count=1)
            s3_proxy.add_fault("drop_response", "GET", key="job-", count=1, skip=1)
            check_outputs(job, label)


@pytest.mark.parametrize("kind", ["down", "flip_upload"])
def test_only_large_results_wait_for_the_bucket_and_status_says_so(open_bucket_cluster, s3_proxy, view, kind):
    with open_bucket_cluster() as cluster:
        fault = s3_proxy.add_fault(kind)
        job = SubmittedJob(cluster, [create_producer("large"), create_command("small", "echo > output")])
        job.wait_for_reason("Commits wait for the bucket")
        job.wait_for_status_line("The bucket fails", s3_proxy.endpoint_url if kind == "down" else "other bytes")
        job.wait_for_commits(1)
        with cluster.keep_killed(cluster.find_leader()):
            pass
        cluster.wait_until_ready()
        arguments = "submit", write_file_job(cluster.directory, "refused"), "--cluster", cluster.config_directory
        assert view.name in run_forerun(*arguments, expected_status=3).stderr
        assert job.read_outputs() == {"small": "\n"}

        fault.remove()

        assert job.run_to_end().execution_count == 4
        assert job.read_outputs()["large"] == create_content("large").decode()
        wait_until(lambda: view.has_exactly(create_content("large")))
        assert [each.job_id for each in cluster.observer.get_status().jobs] == [job.id]


def test_unverified_output_is_never_uploaded(open_bucket_cluster, s3_proxy, view):
    unaudited = {"id": "unaudited", "synthetic": {"output_bytes": SIZE}, "audit_delay_ms": DAY_MS, "publish": True}
    tasks = [unaudited, create_producer("speculative", inputs=["unaudited"]), create_producer("ok", corrupt_attempts=1)]
    with open_bucket_cluster() as cluster:
        job = SubmittedJob(cluster, tasks)
        job.wait_while_running(lambda report: report.committed_count and report.execution_count >= 8)
        job.stop_nodes(signal.SIGTERM, cluster.workers[0])

        assert view.has_exactly(create_content("ok"))
        assert sum(each.method == "PUT" for each in s3_proxy.requests) == 1


def test_cut_outlasts_its_workers_and_an_outage_and_is_freed_while_its_job_runs(open_bucket_cluster, s3_proxy, view):
    with open_bucket_cluster() as cluster:
        job = SubmittedJob(cluster, [*create_pair(cpus=SLOT_COUNT + 1), BLOCKED_TASK])
        job.wait_for_commits(1)
        with cluster.keep_killed(*cluster.stores, *cluster.schedulers):
            cluster.kill_nodes(*cluster.workers)
        wait_for_sweeps(s3_proxy)
        fault = s3_proxy.add_fault("down")
        cluster.add_workers(2, slot_count=SLOT_COUNT + 1)
        job.wait_for_reason("bucket")
        fault.remove()

        job.wait_for_commits(2)
        job.wait_while_running(lambda _: view.has_exactly())
        assert job.read_outputs() == {"consumer": f"{SIZE}\n"}
        assert job.get_report().recomputed_count == 0


def test_reused_cut_is_copied_so_that_its_job_can_be_deleted(open_bucket_cluster, s3_proxy, view):
    with open_bucket_cluster() as cluster:
        first = SubmittedJob(cluster, create_pair(cpus=2 * SLOT_COUNT), "first")
        first.wait_for_commits(1)
        first.run_command("cancel", first.id)
        cluster.kill_nodes(*cluster.workers)
        cluster.add_workers(2)
        damage = s3_proxy.add_fault("flip_download", count=3)  # The first copy looks damaged.
        s3_proxy.add_fault("late_upload", "COPY", count=1, skip=1)
        client = cluster.observer
        client.submit(cluster.directory / "first.jsonl", job_id="second", reuse="first")
        wait_until(lambda: client.get_report("second").committed_count)
        ((_, late_path, *_),) = s3_proxy.late_uploads
        view.server.write_object(view.name, late_path.split("/", 2)[2], bytes(SIZE))  # As if it arrived damaged.
        client.delete("first")
        wait_until(lambda: len({each.origin.owner for each in view.list_objects().values()}) == 1)
        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)

        report = client.wait("second", timeout_s=180)
        assert (report.state, report.reused_count, report.recomputed_count) == ("succeeded", 1, 0)
        assert damage.hit_count == 3 and sum(each.method == "PUT" for each in s3_proxy.requests) == 1
        wait_until(view.has_exactly)


def test_drained_workers_leave_checkpoints_in_the_bucket(open_bucket_cluster, s3_proxy, view):
    parts = [create_producer("large"), create_producer("small", 20_000), create_producer("result")]
    tasks = add_waiting_join(parts)
    with open_bucket_cluster() as cluster:
        job = SubmittedJob(cluster, tasks)
        job.wait_for_logged_rows(len(parts))
        job.stop_nodes(signal.SIGTERM, *cluster.workers)
        with cluster.keep_killed(*cluster.stores, *cluster.schedulers):
            pass
        wait_for_sweeps(s3_proxy)
        for name in cluster.stores:  # An absent store may be the one that has a checkpoint.
            with cluster.keep_killed(name):
                wait_for_sweeps(s3_proxy)
            cluster.wait_until_ready()
        assert view.count_kinds() == {"checkpoint": 2}

        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)

        assert job.run_to_end().recomputed_count == 0
        wait_until(view.has_exactly)


@pytest.mark.parametrize("fault", ["paused scheduler", "killed store", "killed uploader", "cold start"])
def test_unlogged_object_is_deleted_only_once_its_epoch_is_fenced(open_bucket_cluster, s3_proxy, view, fault):
    with open_bucket_cluster(scheduler_count=2) as cluster:
        delay = s3_proxy.add_fault("delay", "GET", key="result")
        job = SubmittedJob(cluster, [create_producer("result"), BLOCKED_TASK])
        wait_until(lambda: delay.hit_count)
        (first_key,) = view.list_objects()
        wait_for_sweeps(s3_proxy)
        assert first_key in view.list_objects() and job.get_report().committed_count == 0

        if fault == "paused scheduler":
            with cluster.keep_paused(cluster.find_busiest_scheduler()):
                wait_until(lambda: delay.hit_count > 1)
                delay.remove()
                job.wait_while_running(lambda _: first_key not in view.list_objects())
        else:
            names = {"killed store": cluster.stores[:1], "killed uploader": cluster.workers}.get(fault, cluster.stores)
            with cluster.keep_killed(*names):
                delay.remove()
        wait_until(lambda: job.get_report().committed_count)
        job.run_command("cancel", job.id)

        if fault == "cold start":  # A lost history may name it.
            wait_for_sweeps(s3_proxy)
            assert first_key in view.list_objects() and len(view.list_objects()) >= 2
        else:
            wait_until(lambda: view.has_exactly(create_content("result")))
        check_outputs(job, "result")
        job.run_command("delete", job.id)
        wait_until(view.has_exactly)


def test_nodes_with_bad_memory_neither_damage_nor_delete_a_result(open_bucket_cluster, s3_proxy, view):
    labels = [f"result-{index}" for index in range(12)]
    with open_bucket_cluster(worker_count=1) as cluster:
        with cluster.keep_killed(*cluster.stores):
            for name in cluster.stores:
                cluster.launch_options[name].module = FAULTY_MODULE
        (name,) = cluster.add_workers(1, module=FAULTY_MODULE)
        cluster.wait_until_ready()
        for each in name, cluster.find_leader():
            (cluster.get_data_dir(each) / FLAG_NAME).touch()
        job = SubmittedJob(cluster, [*map(create_producer, labels), BLOCKED_TASK])
        job.wait_for_commits(len(labels))
        wait_for_sweeps(s3_proxy)
        job.run_command("cancel", job.id)

        wait_until(lambda: view.has_exactly(*map(create_content, labels)))
        check_outputs(job, *labels)


def test_store_reads_an_object_back_if_no_other_domain_is_left(open_bucket_cluster, s3_proxy):
    with open_bucket_cluster() as cluster:
        outage = s3_proxy.add_fault("throttle", "PUT")
        job = SubmittedJob(cluster, [create_producer("result")])
        wait_until(lambda: outage.hit_count)
        cluster.kill_nodes(cluster.workers[0])
        damage = s3_proxy.add_fault("flip_upload", count=1, skip=1)
        s3_proxy.add_fault("drop_response", "PUT", count=1)
        outage.remove()

        job.run_to_end()
        check_outputs(job, "result")
        assert damage.hit_count == 1


@pytest.mark.parametrize("bad_store_count", [2, 3])
def test_store_on_the_uploaders_machine_does_not_read_back(open_bucket_cluster, s3_proxy, view, bad_store_count):
    """That machine reverses in each read the damage that it has done to the upload."""
    with open_bucket_cluster(worker_count=1) as cluster:
        bad_nodes = [*cluster.stores[:bad_store_count], *cluster.add_workers(1, domain=None, module=FAULTY_MODULE)]
        with cluster.keep_killed(*cluster.stores):
            for name in cluster.stores:
                cluster.launch_options[name].module = FAULTY_MODULE
                cluster.launch_options[name].options = [] if name in bad_nodes else ["--failure-domain", "other"]
        cluster.wait_until_ready()
        flag_paths = [cluster.get_data_dir(name) / FLAG_NAME for name in bad_nodes]
        for path in flag_paths:
            path.touch()
        outage = s3_proxy.add_fault("throttle", "PUT")
        job = SubmittedJob(cluster, [create_producer("result")])
        wait_until(lambda: outage.hit_count)
        cluster.kill_nodes(cluster.workers[0])
        outage.remove()

        message = "can read back its upload" if bad_store_count == 3 else "was damaged on worker"
        job.wait_while_running(lambda _: any(cluster.count_messages(name, message) for name in cluster.stores))
        job.wait_while_running(lambda _: len(view.list_objects()) >= 2)
        for path in flag_paths:
            path.unlink()
        if bad_store_count == 3:
            cluster.add_workers(1)

        job.run_to_end()
        check_outputs(job, "result")


def test_upload_is_deleted_only_once_its_client_is_gone(open_bucket_cluster, s3_proxy, view):
    with open_bucket_cluster() as cluster:
        view.server.write_object(view.name, foreign_key := f"{view.url.split('/', 3)[3]}/other-cluster/job-1/x.0", b"1")
        delay = s3_proxy.add_fault("delay", "GET", key="upload-")
        arguments = "submit", write_file_job(cluster.directory, "file"), "--cluster", cluster.config_directory
        with start_forerun(*arguments, "--job-id", "killed"):
            wait_until(lambda: delay.hit_count == 1)
        (abandoned_key,) = view.list_objects().keys() - {foreign_key}
        with start_forerun(*arguments, "--job-id", "slow") as client:
            wait_until(lambda: delay.hit_count == 2)
            (held_key,) = view.list_objects().keys() - {foreign_key, abandoned_key}
            wait_until(lambda: abandoned_key not in view.list_objects())
            assert held_key in view.list_objects()

            delay.remove()
            assert client.wait(180) == 0
        assert cluster.observer.wait("slow", timeout_s=180).state == "succeeded"
        assert view.list_objects().keys() == {foreign_key, held_key}


def test_submission_names_no_object_that_was_deleted_meanwhile(open_bucket_cluster, view, monkeypatch):
    stage_objects, interruptions = ObjectUpload.stage_objects, []

    async def stage_and_pause(upload, *arguments):
        names = await stage_objects(upload, *arguments)
        if interruptions:
            upload.close()  # Like a client that is cut off from the stores.
            await asyncio.to_thread(interruptions.pop())
            await asyncio.to_thread(wait_until, view.has_exactly)
        return names

    monkeypatch.setattr(ObjectUpload, "stage_objects", stage_and_pause)
    with open_bucket_cluster() as cluster:
        client, path = cluster.observer, write_file_job(cluster.directory, "file")
        for job_id, interruption in ("abandoned", lambda: None), ("sharing", lambda: client.delete("abandoned")):
            interruptions.append(interruption)
            assert client.wait(client.submit(path, job_id=job_id), timeout_s=180).state == "succeeded"
            assert view.has_exactly(create_content("file"))
        client.delete("sharing")

        SubmittedJob(cluster, [create_producer("result")], "first").run_to_end()
        interruptions.append(lambda: client.delete("first"))
        with pytest.raises(InvalidInputError, match="deleted during the submission"):
            client.submit(cluster.directory / "first.jsonl", reuse="first")


def test_objects_of_a_set_aside_history_are_kept_and_can_be_salvaged(open_bucket_cluster, s3_proxy, view, tmp_path):
    with open_bucket_cluster() as cluster:
        shared = SubmittedJob(cluster, [create_producer("shared")], "shared")
        shared.run_to_end()
        wait_until(lambda: all(each.state == "ready" for each in cluster.get_status().stores))
        images = {name: cluster.copy_disk(name) for name in cluster.stores[:2]}
        path = write_job_file(tmp_path / "lost.jsonl", [create_producer("shared"), create_producer("lost")])
        cluster.observer.wait(cluster.observer.submit(path, job_id="lost", reuse="shared"))
        cluster.kill_nodes(*cluster.stores)
        for name, image in images.items():
            cluster.replace_disk(name, image)
        cluster.start_nodes(*images)
        wait_until(lambda: [each.state for each in cluster.get_status().stores[:2]] == ["waiting"] * 2)
        shared.run_command("recover", "--without", cluster.stores[2])
        shared.run_command("delete", shared.id)
        wait_for_sweeps(s3_proxy)
        cluster.start_nodes(cluster.stores[2])
        (copy,) = wait_until(lambda: cluster.get_status().stores[2].set_aside_paths)
        cluster.wait_until_ready()
        SubmittedJob(cluster, [create_producer("later")], "later").run_to_end()
        shared.run_command("delete", "later")
        wait_until(lambda: view.has_exactly(create_content("shared"), create_content("lost")))
        wait_for_sweeps(s3_proxy)

        arguments = "salvage", copy, tmp_path / "backup", "--job", "lost"
        assert "add --cluster" in run_forerun(*arguments, expected_status=2).stderr
        run_forerun(*arguments, "--cluster", cluster.config_directory)
        shared.run_command("restore", tmp_path / "backup", "--job", "lost")
        outputs = {each.id: each.read_text("output") for each in cluster.observer.iterate_results("lost")}
        assert outputs == {label: create_content(label).decode() for label in ("shared", "lost")}


def test_history_is_correct_and_nothing_leaks_while_nodes_and_the_bucket_fail(open_bucket_cluster, s3_proxy, view):
    cases = [
        ("scheduler-0", [("flip_upload", "PUT"), ("throttle", "GET")]),
        ("worker-0", [("late_upload", "PUT"), ("flip_download", "GET")]),
        ("store-0", [("drop_response", "PUT"), ("drop_response", "GET")]),
        ("scheduler-1", [("down", None), ("drop_request", "PUT")]),
    ]
    with open_bucket_cluster(worker_count=4, scheduler_count=2) as cluster:
        load = cluster.start_load(client_count=2)
        for name, kinds in cases:
            load.wait_until_mid_job()
            faults = [
                s3_proxy.add_fault(*kind, key="job-", count=5, skip=5 * index) for index, kind in enumerate(kinds)
            ]
            with cluster.keep_killed(name):
                wait_until(lambda faults=faults: all(each.hit_count == 5 for each in faults))
        cluster.finish_history()
        s3_proxy.deliver_late_uploads()

        def count_logged_objects(job_id):
            results = cluster.observer.iterate_results(job_id)
            return sum(file.size >= MIN_OBJECT_BYTES for each in results for file in each.files.values())

        jobs = cluster.observer.get_status(ended_job_limit=None).jobs
        result_count = sum(count_logged_objects(each.job_id) for each in jobs)
        wait_until(lambda: view.count_kinds()["result"] == result_count)
        cluster.finish_history()
        cluster.check_history()
        for each in jobs:
            cluster.observer.delete(each.job_id)
        wait_until(view.has_exactly)


def test_file_that_every_worker_needs_is_read_by_a_few_and_passed_on(open_bucket_cluster, s3_proxy):
    worker_count, size = MAX_DIRECT_DOWNLOADERS + 3, MIN_SHARED_PIECES * CHUNK_BYTES
    command = "wc -c < reference > output"
    tasks = [create_command(f"{index}", command, files={"reference": "file"}) for index in range(4 * worker_count)]
    with open_bucket_cluster(worker_count=worker_count) as cluster:
        (cluster.directory / "file").write_bytes(create_content("file", size))
        delay = s3_proxy.add_fault("delay", "GET", key="upload-", skip=1)
        job = SubmittedJob(cluster, tasks)
        wait_until(lambda: delay.hit_count >= MAX_DIRECT_DOWNLOADERS)
        job.check_keeps_running(3)
        assert delay.hit_count == MAX_DIRECT_DOWNLOADERS

        delay.remove()

        assert job.run_to_end().failures == []
        assert set(job.read_outputs().values()) == {f"{size}\n"}
        read_count = sum(each.method == "GET" and "upload-" in each.key for each in s3_proxy.requests) - 1
        assert read_count < len(find_paths(cluster.directory, f"data/worker-*/executor/blobs/{'?' * 64}"))


def test_task_reads_an_uploaded_result_whose_commit_waits_for_its_input(open_bucket_cluster, s3_proxy):
    tasks = [create_producer("input", publish=True), create_producer("result", inputs=["input"], publish=True)]
    tasks.append(create_command("size", "wc -c < inputs/*/output > output", inputs=["result"], cpus=SLOT_COUNT + 1))
    for task in tasks:
        task["group"] = task["id"]
    with open_bucket_cluster() as cluster:
        outage = s3_proxy.add_fault("throttle", "PUT", key=sha256(create_content("input")).hexdigest())
        job = SubmittedJob(cluster, tasks)
        wait_until(lambda: any(each.status == 206 for each in s3_proxy.requests))
        hit_count = outage.hit_count
        wait_until(lambda: outage.hit_count > hit_count + 4)  # The read-back has been reported meanwhile.
        cluster.kill_nodes(*cluster.workers)
        cluster.add_workers(2, slot_count=SLOT_COUNT + 1)
        job.wait_while_running(lambda report: report.verified_count == len(tasks))
        outage.remove()

        assert job.run_to_end().recomputed_count == 1
        assert job.read_outputs()["size"] == f"{SIZE}\n"


def test_wiped_prefix_is_reported_after_a_restart_even_if_its_job_is_gone(open_bucket_cluster, view):
    with open_bucket_cluster() as cluster:
        client, path = cluster.observer, write_file_job(cluster.directory, "file")
        SubmittedJob(cluster, [create_producer("reused")], "first").run_to_end()
        client.wait(client.submit(cluster.directory / "first.jsonl", reuse="first"))
        for job_id in "uploading", "sharing":
            client.wait(client.submit(path, job_id=job_id))
        SubmittedJob(cluster, [create_producer("own")], "own").run_to_end()
        for job_id in "first", "uploading":
            client.delete(job_id)

        with cluster.keep_killed(*cluster.stores):
            view.server.client.delete_bucket(Bucket=view.name)
            view.server.client.create_bucket(Bucket=view.name)

        wait_until(lambda: any("has lost 3 of" in each.text for each in cluster.get_status().notices), 60)


def test_status_names_a_server_that_accepts_connections_and_never_answers(open_bucket_cluster, s3_proxy):
    with open_bucket_cluster() as cluster:
        delay = s3_proxy.add_fault("delay")
        job = SubmittedJob(cluster, [create_producer("large")])
        job.wait_for_status_line("The bucket fails", s3_proxy.endpoint_url, "no response for")

        delay.remove()

        job.run_to_end()
        check_outputs(job, "large")
        wait_until(lambda: not any("The bucket fails" in each.text for each in cluster.get_status().notices), 60)


def test_abandoned_upload_is_deleted_after_a_restart_of_all_stores(open_bucket_cluster, s3_proxy, view):
    with open_bucket_cluster() as cluster:
        delay = s3_proxy.add_fault("delay", "GET", key="upload-")
        arguments = "submit", write_file_job(cluster.directory, "file"), "--cluster", cluster.config_directory
        with start_forerun(*arguments) as client:
            wait_until(lambda: delay.hit_count >= 1, 60)
            with cluster.keep_killed(*cluster.stores):
                client.kill()
                client.wait()
        cluster.wait_until_ready()
        wait_until(view.has_exactly, 120)


@pytest.mark.parametrize("receipt_writer", ["submission", "sweeper"])
def test_files_of_a_job_stay_while_every_store_has_a_disk_from_before_it(
    open_bucket_cluster, s3_proxy, view, monkeypatch, receipt_writer
):
    with open_bucket_cluster() as cluster:
        SubmittedJob(cluster, [create_command("first", "echo > output")]).run_to_end()
        images = {name: cluster.copy_disk(name) for name in cluster.stores}
        if receipt_writer == "sweeper":
            monkeypatch.setattr(ObjectUpload, "confirm_job", lambda *_: asyncio.sleep(0))
        else:
            s3_proxy.add_fault("throttle", "HEAD", key=RECEIPT_NAME)
        cluster.observer.submit(write_file_job(cluster.directory, "file"))
        if receipt_writer == "sweeper":
            wait_until(lambda: any(key.endswith(RECEIPT_NAME) for key in view.server.list_keys(view.name)))

        with cluster.keep_killed(*cluster.stores):
            s3_proxy.remove_faults()
            for name, image in images.items():
                cluster.replace_disk(name, image)

        def has_decided():
            return not view.list_objects() or any(cluster.count_messages(name, "belongs to no job") for name in images)

        wait_until(has_decided, 120)
        assert view.has_exactly(create_content("file"))
