import asyncio

import pytest
from msgspec import Struct

from forerun import errors
from forerun.cluster.ports import reserve_ports
from forerun.errors import AccessDeniedError
from forerun.net.dialer import connect
from forerun.net.rpc import (
    MAX_BULK_REPLIES,
    MAX_WINDOW_BYTES,
    MAX_WINDOW_REQUESTS,
    InternalError,
    PeerUnreachableError,
    RpcClient,
    RpcServer,
)
from forerun.net.tls import Role


class Echo(Struct, tag=True):
    text: str


class Ping(Struct, tag=True):
    pass


def start_service(network, handler, role=Role.CLIENT, port=0):
    """Serve Echo to the client role. Return the listener and an RpcClient that has role."""
    server = network.add_resource(RpcServer())
    server.register(Echo, handler, [Role.CLIENT])
    listener, address = network.start_listener(server.get_acceptors(), port)
    return listener, network.add_resource(RpcClient(address, network.credentials[role], Role.STORE, 1000))


class GatedHandler:
    """Holds back the reply to Echo("held") until release is set."""

    def __init__(self):
        self.started = asyncio.Event()
        self.release = asyncio.Event()

    async def __call__(self, request):
        if request.text == "held":
            self.started.set()
            await self.release.wait()
        return request.text


async def test_replies_out_of_order_reach_their_callers(network):
    handler = GatedHandler()
    _, client = start_service(network, handler)
    held = asyncio.create_task(client.call(Echo("held"), str, None))
    await handler.started.wait()
    assert await client.call(Echo("second"), str, None) == "second"
    handler.release.set()
    assert await held == "held"


async def test_reply_after_a_timeout_is_discarded(network):
    handler = GatedHandler()
    _, client = start_service(network, handler)
    await client.call(Echo("connect"), str, None)
    with pytest.raises(PeerUnreachableError, match="no reply to Echo"):
        await client.call(Echo("held"), str, 0.05)
    handler.release.set()
    assert await client.call(Echo("second"), str, None) == "second"


async def test_disconnection_fails_the_call_and_the_next_call_reconnects(network, tmp_path):
    (port,) = reserve_ports(tmp_path, 1)
    handler = GatedHandler()
    listener, client = start_service(network, handler, port=port)
    held = asyncio.create_task(client.call(Echo("held"), str, None))
    await handler.started.wait()
    listener.close()
    with pytest.raises(PeerUnreachableError):
        await held
    with pytest.raises(PeerUnreachableError):
        await client.call(Echo("refused"), str, None)
    requests = []
    start_service(network, requests.append, port=port)
    await client.call(Echo("again"), None, None)
    assert requests == [Echo("again")]


@pytest.mark.parametrize("name", ["ForerunError", "InvalidInputError", "BlobUnavailableError", "FencedError"])
async def test_error_class_and_message_reach_the_caller(network, name):
    async def raise_error(request):
        raise getattr(errors, request.text)("the message")

    _, client = start_service(network, raise_error)
    with pytest.raises(errors.ForerunError) as raised:
        await client.call(Echo(name), None, None)
    assert (raised.type, str(raised.value)) == (getattr(errors, name), "the message")


async def test_unexpected_exception_fails_only_its_call(network):
    _, client = start_service(network, lambda request: int(request.text))
    with pytest.raises(InternalError, match="ValueError"):
        await client.call(Echo("x"), int, None)
    assert await client.call(Echo("7"), int, None) == 7


@pytest.mark.parametrize("role", [Role.WORKER, Role.SCHEDULER, Role.STORE])
async def test_request_from_another_role_never_reaches_the_handler(network, role):
    requests = []
    _, client = start_service(network, requests.append, role)
    with pytest.raises(AccessDeniedError, match=f"role {role} may not send Echo"):
        await client.call(Echo("x"), None, None)
    assert requests == []


async def test_oversized_request_is_refused_before_it_is_sent(network):
    _, client = start_service(network, GatedHandler())
    with pytest.raises(errors.InvalidInputError, match="max_frame_bytes=1000"):
        await client.call(Echo("x" * 1000), str, None)


async def test_peer_that_does_not_read_holds_one_bulk_reply_and_blocks_no_other_peer(network):
    served = []

    async def read_data(request):
        served.append(request.text)
        return bytes(48 << 20 if request.text == "unread" else 1)

    server = network.add_resource(RpcServer())
    server.register_bulk(Echo, read_data, [Role.CLIENT])
    _, address = network.start_listener(server.get_acceptors())
    credentials = network.credentials[Role.CLIENT]
    paused = network.add_resource(await connect(address, credentials, Role.STORE))
    for request_id in range(MAX_BULK_REPLIES):
        paused.send((request_id, Echo("unread")))
    client = network.add_resource(RpcClient(address, credentials, Role.STORE))
    for _ in range(2 * MAX_BULK_REPLIES):
        assert await client.call(Echo("read"), bytes, None) == b"\0"
    assert served.count("unread") == 1


@pytest.mark.parametrize("cause", ["cancellation", "timeout", "disconnection"])
async def test_handler_is_cancelled_when_its_caller_stops_waiting(network, cause):
    handlers = asyncio.Queue()

    async def wait_forever(request):
        if request.text == "held":
            handlers.put_nowait(asyncio.current_task())
            await asyncio.Event().wait()

    _, client = start_service(network, wait_forever)
    await client.call(Echo("connect"), None, None)
    call = asyncio.create_task(client.call(Echo("held"), None, 1 if cause == "timeout" else None))
    handler = await handlers.get()
    {"cancellation": call.cancel, "timeout": lambda: None, "disconnection": client.close}[cause]()
    await asyncio.wait_for(asyncio.gather(call, handler, return_exceptions=True), 60)
    assert handler.cancelled()


@pytest.mark.parametrize(("size", "window_count"), [(1, MAX_WINDOW_REQUESTS), (MAX_WINDOW_BYTES // 4, 4)])
async def test_flood_queues_in_the_caller_and_delays_no_other_request_type(network, size, window_count):
    started = []
    release = asyncio.Event()

    async def wait_for_release(request):
        started.append(len(request.text))
        await release.wait()

    server = network.add_resource(RpcServer())
    server.register(Echo, wait_for_release, [Role.CLIENT])
    server.register(Ping, lambda request: asyncio.sleep(0), [Role.CLIENT])
    _, address = network.start_listener(server.get_acceptors())
    client = network.add_resource(RpcClient(address, network.credentials[Role.CLIENT], Role.STORE))
    request = Echo("x" * size)
    calls = asyncio.gather(*(client.call(request, None, None) for _ in range(3 * window_count)))
    for _ in range(2):
        await client.call(Ping(), None, None)
    assert len(started) == window_count
    release.set()
    await calls
    assert len(started) == 3 * window_count


async def test_oversized_reply_fails_only_its_call(network):
    server = network.add_resource(RpcServer(max_frame_bytes=1000))
    server.register(Echo, lambda request: request.text * 100, [Role.CLIENT])
    _, address = network.start_listener(server.get_acceptors())
    client = network.add_resource(RpcClient(address, network.credentials[Role.CLIENT], Role.STORE))
    with pytest.raises(errors.InvalidInputError, match=r"reply of \d+ bytes exceeds max_frame_bytes=1000"):
        await client.call(Echo("x" * 10), str, None)
    assert await client.call(Echo("x"), str, None) == "x" * 100
