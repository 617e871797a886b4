import socket
import threading
from types import SimpleNamespace

import pytest

from forerun.messages.worker import TransferSpeeds
from forerun.net.counters import SendCounters, read_send_counters
from forerun.worker.transfer import speeds
from forerun.worker.transfer.speeds import (
    EXPIRY_S,
    MEASUREMENT_INTERVAL_S,
    MIN_FLUSHED_BYTES,
    MIN_HOST_COUNT,
    SpeedMeter,
)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(speeds, "time", clock)
    return clock


class FakeConnection:
    def __init__(self, host, counters):
        self.peer_address, self.counters = f"{host}:1", counters

    def read_send_counters(self):
        return self.counters


def test_receive_speed_is_that_of_the_fastest_piece_from_enough_other_hosts_until_it_expires(clock):
    meter = SpeedMeter("own:1")
    meter.record_piece("own:2", 9000, 1)
    for port in range(MIN_HOST_COUNT):
        meter.record_piece(f"peer-0:{port}", 1000, 100)
    assert meter.measure_speeds([]) == TransferSpeeds()

    for index in range(MIN_HOST_COUNT):
        for duration_s in 2, 1, 100:
            meter.record_piece(f"peer-{index}:1", 1000, duration_s)
    clock.now += MEASUREMENT_INTERVAL_S
    assert meter.measure_speeds([]) == TransferSpeeds(receive_speed=1000)

    clock.now += EXPIRY_S
    assert meter.measure_speeds([]) == TransferSpeeds()


def test_loss_rate_is_the_latest_that_most_hosts_share(clock):
    meter = SpeedMeter("own:1")
    connections = [FakeConnection(index, SendCounters(2_000_000, 1_000_000, 100, 0)) for index in range(5)]
    connections[0].counters = SendCounters(2_000_000, 100_000, 100, 20)
    connections.append(FakeConnection("small", SendCounters(1000, 1, 1, 0)))
    assert meter.measure_speeds(connections) == TransferSpeeds(send_speed=20e6)

    for lossy_count, loss_rate in (3, 0.0), (5, 0.05):
        for connection in connections[1:lossy_count]:
            connection.counters = SendCounters(4_000_000, 2_000_000, 200, 5)
        clock.now += MEASUREMENT_INTERVAL_S
        assert meter.measure_speeds(connections) == TransferSpeeds(send_speed=20e6, loss_rate=loss_rate)


def test_flush_bounds_the_write_speed_before_it_ends(clock, monkeypatch, tmp_path):
    may_end, threads = threading.Event(), threading.enumerate()
    monkeypatch.setattr(speeds.os, "fdatasync", lambda _: may_end.wait())
    meter = SpeedMeter("own:1")
    meter.record_piece("peer:1", 1000, 1)
    meter.sample_disk(tmp_path, MIN_FLUSHED_BYTES)
    clock.now += 4
    assert meter.measure_speeds([]).write_speed == MIN_FLUSHED_BYTES / 4

    clock.now += 4
    may_end.set()
    for thread in set(threading.enumerate()).difference(threads):
        thread.join()
    clock.now += 100
    assert meter.measure_speeds([]).write_speed == MIN_FLUSHED_BYTES / 8


@pytest.mark.parametrize("source_host", ["127.0.0.1", "127.0.0.2"])
def test_kernel_counts_the_data_sent_to_another_host(source_host):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname(), source_address=(source_host, 0)) as client,
        listener.accept()[0] as server,
    ):
        server.sendall(bytes(1000))
        client.recv(1000, socket.MSG_WAITALL)
        client.sendall(b"x")  # Carries the acknowledgement.
        server.recv(1)
        counters = read_send_counters(server)

    if source_host == "127.0.0.1":
        assert counters is None
    else:
        assert counters.byte_count == 1000 and counters.segment_count >= 1
    assert read_send_counters(server) is None
