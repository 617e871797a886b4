"""Named certificates: roles, the record of who did what, and revocation."""

import asyncio
import json
import os
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from hashlib import sha256
from http.client import HTTPConnection

import pytest
from msgspec.structs import replace

from forerun import AccessDeniedError, Client, InvalidInputError
from forerun.blobs.streams.protocol import SEGMENT_MARKER, SEGMENT_REQUEST
from forerun.cluster import users
from forerun.cluster.certificates import issue_credentials
from forerun.cluster.provision import create_cluster_files, lock_definition, write_json_file
from forerun.config import load_cluster_config
from forerun.messages.status import GetStatus, SchedulerStatus
from forerun.net.access import UserRole
from forerun.net.address import parse_address
from forerun.net.rpc import RpcClient
from forerun.net.streams import open_stream
from forerun.net.tls import Role, build_context
from forerun.sink import protocol
from forerun.sink.records import Action, JobRecord
from tests.harness import coroutines
from tests.harness.coroutines import run_async
from tests.harness.stores import run_stores
from tests.harness.support import TIMEOUT_S, run_forerun, wait_until, write_job_file

ENDLESS_TASK = {"id": "endless", "synthetic": {}, "audit_delay_ms": 86_400_000}


def add_user(directory, name, role):
    return run_forerun("cluster", "add-user", name, "--role", role, "--cluster", directory).stdout.strip()


def summarize_actions(actions):
    return [f"{action.user} {action.kind} {action.job_id}" for action in actions]


def write_copy_job(tmp_path):
    """Its input is large enough for the streams of uploads and downloads."""
    (tmp_path / "input").write_bytes(content := os.urandom(20 << 20))
    task = {"id": "copy", "command": "cp input copy", "files": {"input": "input"}, "outputs": ["copy"]}
    return write_job_file(tmp_path / "copy.jsonl", [task]), content


def test_roles_are_enforced_and_actions_are_recorded(start_cluster, tmp_path, monkeypatch):
    directory = start_cluster().directory
    roles = {"reader": "reader", "alice": "submitter", "bob": "submitter", "root": "admin"}
    files = {name: add_user(directory, name, role) for name, role in roles.items()}
    job_file, content = write_copy_job(tmp_path)
    endless_file = write_job_file(tmp_path / "endless.jsonl", [ENDLESS_TASK])
    with Client(files["reader"]) as reader, Client(files["alice"]) as alice, Client(files["bob"]) as bob:
        assert alice.wait(alice.submit(job_file, job_id="a")).submitter == "alice"
        assert bob.wait(bob.submit(job_file, job_id="b", reuse="a")).reused_count == 1
        alice.submit(endless_file, job_id="endless")

        assert [result.read_bytes() for result in reader.iterate_results("a")] == [content]
        assert reader.explain_task("endless", "endless").task.id == "endless"
        assert reader.debug_task("a", "copy", "stat -Lc %s input").stdout == f"{len(content)}\n"
        assert reader.backup(tmp_path / "backup").job_count == 3
        for job in job_file, endless_file:
            with pytest.raises(AccessDeniedError, match="'reader' has the role reader"):
                reader.submit(job)
        with pytest.raises(AccessDeniedError, match="may not delete jobs"):
            reader.delete_older_than(0)
        for client, message in (reader, "has the role reader"), (bob, "it belongs to 'alice'"):
            with pytest.raises(AccessDeniedError, match=message):
                client.cancel("endless")
            with pytest.raises(AccessDeniedError, match=message):
                client.retry("endless", accept_changed_mounts=True)
            for options in {}, {"files_only": True}, {"dry_run": True}:
                with pytest.raises(AccessDeniedError, match=message):
                    client.delete("a", **options)

        assert alice.cancel("endless") == alice.cancel("endless") == "cancelled"
        for command in "retry", "cancel":
            run_forerun(command, "endless", "--cluster", files["root"])
        assert [job.job_id for job in bob.delete_older_than(0, dry_run=True)] == ["b"]
        assert [job.job_id for job in bob.delete_older_than(0)] == ["b"]
        with pytest.raises(AccessDeniedError, match="has the role submitter"):
            bob.restore(tmp_path / "backup", job_ids="b")
        arguments = "restore", tmp_path / "backup", "--job", "b", "--cluster"
        assert "has the role submitter" in run_forerun(*arguments, files["bob"], expected_status=2).stderr
        run_forerun(*arguments, directory)
        bob.delete("b", files_only=True)

        expected = ["alice submit endless", "alice cancel endless", "root retry endless", "root cancel endless"]
        assert summarize_actions(reader.get_report("endless").actions) == expected
        expected = ["alice submit a", "bob submit b", *expected, "bob delete b", "client restore b"]
        expected.append("bob delete-files b")
        monkeypatch.setattr(protocol, "MAX_ACTION_PAGE_LENGTH", 3)
        for limit, start_index in (None, 0), (4, 5), (0, 9):
            assert summarize_actions(reader.get_status(ended_job_limit=limit).actions) == expected[start_index:]

    monkeypatch.setenv("FORERUN_CLUSTER", files["reader"])
    rows = [line.split() for line in run_forerun("status").stdout.splitlines()]
    assert [" ".join(row[2:]) for row in rows[rows.index(["TIME", "USER", "ACTION", "JOB"]) + 1 :][:9]] == expected
    assert next(row[-1] for row in rows if row[:1] == ["endless"]) == "alice"
    assert ", retry by root at " in run_forerun("status", "endless").stdout
    assert json.loads(run_forerun("status", "b", "--json").stdout)["submitter"] == "bob"


def test_only_its_submitter_appends_to_a_job_in_a_bucket_and_closes_it(start_cluster, s3_bucket, tmp_path):
    directory = start_cluster(bucket=f"s3://{s3_bucket}").directory
    roles = {"reader": UserRole.READER, "alice": UserRole.SUBMITTER, "bob": UserRole.SUBMITTER}
    files = {name: users.add_user(directory, name, role) for name, role in roles.items()}
    job_file, content = write_copy_job(tmp_path)
    first_file = write_job_file(tmp_path / "first.jsonl", [{"id": "first", "synthetic": {}}])
    with Client(files["reader"]) as reader, Client(files["alice"]) as alice, Client(files["bob"]) as bob:
        alice.submit(first_file, job_id="job", open=True)
        for client, message in (reader, "has the role reader"), (bob, "it belongs to 'alice'"):
            with pytest.raises(AccessDeniedError, match=message):
                client.submit(job_file, append="job")
            with pytest.raises(AccessDeniedError, match=message):
                client.close_job("job")
        assert reader.get_task_count("job") == 1
        alice.submit(job_file, append="job")
        alice.close_job("job")
        assert summarize_actions(reader.wait("job").actions) == ["alice submit job", "alice close job"]
        assert [result.read_bytes() for result in reader.iterate_results("job") if result.id == "copy"] == [content]


async def call_node(config, name, request, reply_type):
    with closing(RpcClient(config.get_member(name).address, config.credentials, Role(name.split("-")[0]))) as node:
        return await node.call(request, reply_type, TIMEOUT_S)


def is_refused_everywhere(path):
    config = load_cluster_config(path)
    calls = [(each.name, protocol.GetStoreStatus(), object) for each in config.stores]
    for call in calls + [(each.name, GetStatus(), SchedulerStatus) for each in config.schedulers]:
        try:
            # New credentials have no membership record that they could relay.
            asyncio.run(call_node(replace(config, credentials=replace(config.credentials)), *call))
            return False
        except AccessDeniedError as error:
            assert "has been revoked" in str(error)
    return True


def test_revocation_ends_open_connections_and_survives_restarts(start_cluster, tmp_path):
    cluster = start_cluster()
    directory = cluster.directory
    with lock_definition(directory) as definition:  # Earlier releases issued client.json without a name.
        unnamed = replace(
            definition.create_config(Role.CLIENT), credentials=issue_credentials(definition.authority, "client")
        )
    write_json_file(old_admin_file := tmp_path / "admin.json", unnamed)
    leaked_file = shutil.copy(add_user(directory, "alice", "submitter"), tmp_path)
    original_files = {path: path.read_bytes() for path in directory.glob("[sw]*.json")}
    job_file, _ = write_copy_job(tmp_path)
    with ThreadPoolExecutor() as threads, Client(leaked_file) as alice, Client(old_admin_file) as admin:
        alice.submit(write_job_file(tmp_path / "endless.jsonl", [ENDLESS_TASK]), job_id="endless")
        (result,) = alice.iterate_results(alice.submit(job_file))
        futures = [threads.submit(alice.wait, "endless"), threads.submit(list, alice.iterate_results("endless"))]
        run_forerun("cluster", "revoke", "alice", "--cluster", directory)
        for read in (*(future.result for future in futures), result.read_bytes, alice.get_status):
            with pytest.raises(AccessDeniedError, match="'alice' has been revoked"):
                read()
        wait_until(lambda: is_refused_everywhere(leaked_file))
        assert admin.cancel("endless") == "cancelled"
        run_forerun("cluster", "revoke", "client", "--cluster", directory)
        wait_until(lambda: is_refused_everywhere(old_admin_file))
    assert not (directory / "users/alice.json").exists()

    new_file = add_user(directory, "alice", "submitter")
    run_forerun("cluster", "renew", directory)
    cluster.stop()
    for path, data in original_files.items():  # As on machines to which no new file was copied.
        path.write_bytes(data)
    for name in "store-0", "scheduler-0":  # Each is alone, so only its own disk can tell it.
        cluster.start_node(name)
        cluster.wait_until_listening(name)
        config = load_cluster_config(leaked_file)
        with pytest.raises(AccessDeniedError, match="has been revoked"):
            request = protocol.GetStoreStatus() if name == "store-0" else GetStatus()
            asyncio.run(call_node(replace(config, credentials=replace(config.credentials)), name, request, object))
        cluster.kill_node(name)
    cluster.start()
    assert is_refused_everywhere(leaked_file) and is_refused_everywhere(old_admin_file)
    assert "has been revoked" in run_forerun("status", "--cluster", leaked_file, expected_status=2).stderr
    with Client(new_file) as alice:
        assert alice.delete("endless").job_id == "endless"


@run_async
async def test_store_trusts_no_field_of_a_request_and_records_a_recovery_once(tmp_path):
    async with run_stores(tmp_path) as cluster:
        directory = cluster.config_directory
        config = load_cluster_config(users.add_user(directory, "alice", UserRole.SUBMITTER))
        job = await cluster.submit_job("job")
        forged = replace(job, actions=(Action("submit", "alice", 0, "job"),))
        for each in forged, replace(forged, key=job.key + 1):
            with pytest.raises(AccessDeniedError, match="may not change job"):
                await call_node(config, "store-0", protocol.CancelJob(each), JobRecord | None)

        await cluster.kill_stores(*cluster.stores)
        cluster.start_nodes("store-0", "store-1")
        for name in "store-0", "store-1":
            await cluster.wait_for_status(name, lambda status: "waiting for store-2" in status.detail)
        arguments = "recover", "--without", "store-2", "--cluster"
        assert "has the role submitter" in run_forerun(*arguments, config.path, expected_status=2).stderr
        run_forerun(*arguments, users.add_user(directory, "root", UserRole.ADMIN))

        async def list_recoveries():
            return (await cluster.client.list_actions(None))[1:]

        await coroutines.wait_until(list_recoveries)
        await cluster.wait_until_ready("store-0", "store-1")
        assert summarize_actions(await list_recoveries()) == ["root recover None"]


@run_async
async def test_revocation_reaches_an_absent_store_and_its_streams_and_metrics(tmp_path):
    async with run_stores(tmp_path) as cluster:
        directory = shutil.copytree(cluster.config_directory, tmp_path / "operator")
        config = load_cluster_config(users.add_user(directory, "alice", UserRole.READER))
        job, content = await cluster.submit_job("job"), os.urandom(2 << 20)
        await cluster.client.blobs.restore_lost_blobs(job, {(digest := sha256(content).digest()): content})
        store = await coroutines.wait_until(
            lambda: [name for name in cluster.stores if digest in cluster.list_blobs(name)]
        )

        def read_metrics_status():
            host, port = parse_address(cluster.metrics_addresses[store[0]])
            with closing(HTTPConnection(host, port)) as connection:
                plain_socket = socket.create_connection((host, port), TIMEOUT_S)
                connection.sock = build_context(config.credentials, False).wrap_socket(plain_socket)
                connection.request("GET", "/metrics")
                return connection.getresponse().status

        def read_segment():
            with open_stream(
                config.get_member(store[0]).address, config.credentials, SEGMENT_MARKER, TIMEOUT_S
            ) as stream:
                stream.sendall(SEGMENT_REQUEST.pack(digest, 0, 8))
                return stream.recv(8)

        assert (read_metrics_status(), read_segment()) == (200, content[:8])
        await cluster.kill_stores(store[0])
        await asyncio.to_thread(run_forerun, "cluster", "revoke", "alice", "--cluster", directory)
        cluster.start_nodes(store[0])
        await cluster.wait_until_ready()
        assert (read_metrics_status(), read_segment()) == (403, b"")


def test_invalid_user_is_refused(tmp_path):
    create_cluster_files(tmp_path, ["127.0.0.1"] * 3, ["127.0.0.1"])
    assert users.add_user(tmp_path, "alice", UserRole.READER).stat().st_mode & 0o777 == 0o600
    for name, message in {"../a": "invalid user name", "client": "belongs to", "alice": "has the role reader"}.items():
        with pytest.raises(InvalidInputError, match=message):
            users.add_user(tmp_path, name, UserRole.ADMIN)
    with pytest.raises(InvalidInputError, match="unknown user 'bob'; the users are client, alice"):
        users.check_user_exists(tmp_path, "bob")
    with pytest.raises(InvalidInputError, match=r"with the file authority\.json"):
        users.add_user(tmp_path / "client.json", "bob", UserRole.READER)
