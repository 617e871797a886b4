from random import Random

import pytest

from forerun.messages.worker import Hello
from forerun.net.clocks import RemoteClock
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.registry import WorkerRegistry


def create_registry():
    return WorkerRegistry(WorkerOutbox(lambda _worker, _messages: 0), lambda: 0.0, lambda: 0.0)


def test_connections_of_a_fleet_do_not_name_every_domain_again(monkeypatch):
    registry = create_registry()
    monkeypatch.setattr("forerun.placement.registry.assign_domains", lambda *_: pytest.fail("it visits every worker"))
    for index in range(30):
        registry.connect_worker(Hello(f"worker-{index}", f"host-{index % 10}", 1, 1, "", f"kernel-{index % 10}"))
    assert registry.map_responsive_domains() == {f"worker-{index}": f"host-{index % 10}" for index in range(30)}


def test_domain_of_a_connecting_worker_equals_that_of_a_complete_update():
    for seed in range(300):
        rng, registries = Random(seed), (create_registry(), create_registry())
        registries[1]._assign_own_domain = lambda _worker: False
        for _ in range(30):
            name, is_checked = f"worker-{rng.randrange(6)}", rng.random() < 0.5
            hello = Hello(name, f"host-{rng.randrange(5)}", 1, 1, name, rng.choice(["", "a", "b", "c", "d", "e"]))
            for registry in registries:
                if name in registry.workers and registry.workers[name].is_connected:
                    registry.disconnect_worker(registry.workers[name])
                else:
                    registry.connect_worker(hello)
                if is_checked:
                    registry.check_liveness(lambda _name: False)
            assert registries[0].map_responsive_domains() == registries[1].map_responsive_domains(), seed


def test_clock_keeps_a_quick_round_trip_until_its_drift_outweighs_a_slow_one():
    clock = RemoteClock()
    clock.record_round_trip(0, 1000.001, 0.002)
    for index in range(1, 120):  # The answers wait 0.1 s for a busy scheduler.
        clock.record_round_trip(index / 2, 1000.001 + index / 2, index / 2 + 0.1)
    assert clock.convert_to_remote(60) == pytest.approx(1060, abs=1e-6)
    clock.record_round_trip(3600, 4601.05, 3600.1)
    assert clock.convert_to_remote(3600) == pytest.approx(4601, abs=1e-6)
