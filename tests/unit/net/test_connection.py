import asyncio
import random
import ssl
from contextlib import suppress

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from forerun.cluster.certificates import create_authority, issue_credentials
from forerun.cluster.ports import reserve_ports
from forerun.errors import ForerunError
from forerun.messages.worker import Hello, ToolVersions
from forerun.net import handshake
from forerun.net.dialer import connect, maintain_connection
from forerun.net.framing import encode_frame
from forerun.net.tls import Role, create_context
from forerun.scheduler.connections import NamedConnections

DECODER = msgpack.Decoder(bytes)


def accept_echo(connection):
    connection.start(DECODER, connection.send)


async def open_client(network, address):
    """Return a connection and a queue of its messages, which ends with None."""
    connection = network.add_resource(await connect(address, network.credentials[Role.CLIENT], Role.STORE))
    messages = asyncio.Queue()
    connection.start(DECODER, messages.put_nowait, lambda: messages.put_nowait(None))
    return connection, messages


async def read_until_closed(port, context, *chunks):
    """Send chunks with asyncio's own TLS, and return what the server sends before it closes the connection."""
    received = b""
    with suppress(OSError):
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
        for chunk in chunks:
            writer.write(chunk)
        while data := await reader.read(4096):
            received += data
        writer.close()
    return received


async def test_messages_of_mixed_sizes_arrive_in_order_through_a_full_socket_buffer(network):
    _, address = network.start_listener({Role.CLIENT: accept_echo})
    connection, messages = await open_client(network, address)
    generator = random.Random(1)
    sizes = [0, *range(65520, 65540), 20 << 20, *(generator.choice([1, 16384, 200_000]) for _ in range(300))]
    expected = [generator.randbytes(size) for size in sizes]
    for message in expected:
        assert connection.send(message) == len(encode_frame(message))
    assert [await messages.get() for _ in expected] == expected


async def test_messages_that_arrive_with_the_greeting_are_delivered(network):
    expected = [bytes([index]) * 1500 for index in range(5)]

    def accept_connection(connection):
        accept_echo(connection)
        for message in expected:
            connection.send(message)

    _, address = network.start_listener({Role.CLIENT: accept_connection})
    _, messages = await open_client(network, address)
    assert [await messages.get() for _ in expected] == expected


@pytest.mark.parametrize("frame", [b"\xff\xff\xff\xff", b"\0\0\0\0", b"\0\0\0\1\xc1", encode_frame({"wrong": "type"})])
async def test_malformed_frame_closes_only_its_connection(network, frame):
    _, address = network.start_listener({Role.CLIENT: accept_echo})
    healthy, healthy_messages = await open_client(network, address)
    faulty, faulty_messages = await open_client(network, address)
    faulty.send_frame(frame + encode_frame(b"after"))
    assert await faulty_messages.get() is None
    healthy.send(b"data")
    assert await healthy_messages.get() == b"data"


async def test_handler_exception_is_logged_and_closes_the_connection(network, caplog):
    _, address = network.start_listener({Role.CLIENT: lambda connection: connection.start(DECODER, int)})
    connection, messages = await open_client(network, address)
    connection.send(b"not a number")
    assert await messages.get() is None
    assert "invalid literal" in caplog.text


async def test_send_to_a_closed_peer_neither_raises_nor_calls_on_close(network):
    accepted = asyncio.Queue()
    _, address = network.start_listener({Role.CLIENT: accepted.put_nowait})
    connection, messages = await open_client(network, address)
    (await accepted.get()).close()
    while not connection.is_closed:
        connection.send(b"data")
    connection.send(b"data")
    assert messages.empty()
    await connection.wait_closed()
    assert messages.get_nowait() is None
    assert messages.empty()


async def test_dialer_refuses_a_server_with_another_role(network):
    _, address = network.start_listener({Role.CLIENT: accept_echo}, role=Role.WORKER)
    with pytest.raises(ConnectionError, match="found role worker"):
        await open_client(network, address)


async def test_listener_refuses_a_role_without_an_acceptor(network):
    _, address = network.start_listener({Role.WORKER: accept_echo})
    connection, messages = await open_client(network, address)
    connection.send(b"data")
    assert await messages.get() is None


@pytest.mark.parametrize("faulty_role", [Role.CLIENT, Role.STORE])
@pytest.mark.parametrize("fault", ["other CA", "expired", "no role"])
async def test_invalid_certificate_is_refused(network, faulty_role, fault):
    credentials = issue_credentials(
        create_authority("test") if fault == "other CA" else network.authority,
        "metrics" if fault == "no role" else faulty_role,
        validity_days=-0.5 if fault == "expired" else 1,
    )
    network.credentials[faulty_role] = replace(credentials, ca_certificate=network.authority.certificate)
    _, address = network.start_listener(dict.fromkeys(Role, accept_echo))
    with pytest.raises(OSError):
        await open_client(network, address)


async def test_peer_without_a_certificate_receives_nothing(network):
    listener, _ = network.start_listener(dict.fromkeys(Role, accept_echo))
    context = ssl.create_default_context(cadata=network.authority.certificate)
    context.check_hostname = False
    assert await read_until_closed(listener.port, context, handshake.GREETING, encode_frame(b"data")) == b""


async def test_other_protocol_version_is_refused_by_both_sides(network, monkeypatch):
    listener, address = network.start_listener({Role.CLIENT: accept_echo})
    greeting = handshake.GREETING[:-1] + bytes([99])
    context = create_context(network.credentials[Role.CLIENT], False)
    assert await read_until_closed(listener.port, context, greeting) == handshake.GREETING
    monkeypatch.setattr(handshake, "GREETING", greeting)
    with pytest.raises(handshake.ProtocolVersionError, match="version 99"):
        await open_client(network, address)


async def test_stalled_handshakes_do_not_block_simultaneous_connections(network):
    listener, address = network.start_listener({Role.CLIENT: accept_echo})
    stalled = [await asyncio.open_connection("127.0.0.1", listener.port) for _ in range(50)]
    for connection, messages in await asyncio.gather(*(open_client(network, address) for _ in range(200))):
        connection.send(b"data")
        assert await messages.get() == b"data"
    for reader, writer in stalled:
        assert not reader.at_eof()
        writer.close()


async def test_maintained_connection_follows_server_restarts(network, tmp_path):
    (port,) = reserve_ports(tmp_path, 1)
    connections = asyncio.Queue()

    def start_connection(connection):
        accept_echo(connection)
        connections.put_nowait(connection)

    credentials = network.credentials[Role.CLIENT]
    task = asyncio.create_task(maintain_connection(f"127.0.0.1:{port}", credentials, Role.STORE, start_connection))
    listener, _ = network.start_listener({Role.CLIENT: accept_echo}, port)
    first = await connections.get()
    listener.close()
    await first.wait_closed()
    network.start_listener({Role.CLIENT: accept_echo}, port)
    second = await connections.get()
    assert not second.is_closed
    task.cancel()
    await second.wait_closed()


async def test_port_in_use_is_reported(network):
    listener, address = network.start_listener({})
    with pytest.raises(ForerunError, match=f"cannot listen on {address}"):
        network.start_listener({}, listener.port)


async def test_scheduler_receives_a_frame_of_over_one_gibibyte_and_the_next(network):
    hello, sizes = Hello("worker", "host", 1, 1, ""), asyncio.Queue()
    connections = NamedConnections(
        msgpack.Decoder(list[Hello | ToolVersions]),
        Hello,
        on_open=lambda _: None,
        on_frame=lambda _, messages: sizes.put_nowait([len(each.versions["tool"]) for each in messages]),
        on_close=lambda _: sizes.put_nowait("closed"),
    )
    _, address = network.start_listener({Role.CLIENT: connections.accept_connection})
    connection, _ = await open_client(network, address)
    connection.send([hello])
    assert await sizes.get() == []
    connection.send([ToolVersions(1, {"tool": bytes(1 << 20)})] * 1025)
    connection.send([ToolVersions(1, {"tool": b"1"})])
    for expected in [1 << 20] * 1025, [1]:
        assert await sizes.get() == expected
