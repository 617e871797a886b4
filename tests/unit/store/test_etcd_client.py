import asyncio
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import pytest
import uvloop

from forerun.cluster.provision import create_cluster_files
from forerun.config import load_cluster_config
from forerun.net.tls import Role
from forerun.store.etcd.client import EtcdClient
from tests.harness.coroutines import run_async


def serve_handshakes(listener, credentials):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials.certificate_file, credentials.key_file)
    with suppress(OSError):  # The listener was shut down.
        while True:
            connection, _ = listener.accept()
            with suppress(OSError), context.wrap_socket(connection, server_side=True) as stream:
                while stream.recv():
                    pass


async def wait_until_last_in_iteration():
    """Resume in the next iteration of the loop, after the callbacks that this one schedules."""
    loop, polled = asyncio.get_running_loop(), asyncio.Event()
    with socket.socket(type=socket.SOCK_DGRAM) as writable:
        loop.add_writer(writable, polled.set)
        await polled.wait()
        loop.remove_writer(writable)


async def cancel_requests_at_each_step(port, credentials):
    """Return the errors that the loop would log. Each request times out while the process is paused."""
    errors = []
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(lambda _, context: errors.append(context))
    client = EtcdClient(port, credentials)
    for iteration_count in range(12):
        request = asyncio.create_task(client.get_status())
        for _ in range(iteration_count):
            await wait_until_last_in_iteration()
        request.cancel()
        time.sleep(0.1)
        await asyncio.wait([request])
        await asyncio.sleep(0.03)
    await client.close()
    return errors


def test_request_that_is_cancelled_while_it_connects_logs_no_error(tmp_path):
    create_cluster_files(tmp_path, [f"127.0.0.1:{port}" for port in (7100, 7200, 7300)], ["127.0.0.1:7400"])
    credentials = load_cluster_config(tmp_path, Role.STORE).etcd_credentials
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as threads:
        threads.submit(serve_handshakes, listener, credentials)
        try:
            assert uvloop.run(cancel_requests_at_each_step(listener.getsockname()[1], credentials)) == []
        finally:
            listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("are_dropped", [False, True])
@run_async
async def test_late_requests_are_sent_again_only_once_a_later_one_is_answered(tmp_path, are_dropped):
    create_cluster_files(tmp_path, [f"127.0.0.1:{port}" for port in (7100, 7200, 7300)], ["127.0.0.1:7400"])
    client = EtcdClient(7102, load_cluster_config(tmp_path, Role.STORE).etcd_credentials)
    request_count, sent_count, answered = 12, 0, asyncio.Event()

    async def post_request(*arguments):
        nonlocal sent_count
        sent_count += 1
        if not (are_dropped and sent_count > request_count):
            await answered.wait()
        return SimpleNamespace(header=SimpleNamespace(revision=1))

    client._post_request = post_request
    if not are_dropped:
        asyncio.get_running_loop().call_later(1.5, answered.set)
    await asyncio.wait_for(asyncio.gather(*(client.probe_quorum() for _ in range(request_count))), 60)
    await client.close()

    assert sent_count == 2 * request_count if are_dropped else request_count < sent_count < 2 * request_count
