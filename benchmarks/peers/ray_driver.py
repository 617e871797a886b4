"""Ray as a peer. Import this module only in the environment of configure_environment in run_peer.py."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import ray

from benchmarks.peers.backend import Backend, Launch, ResultCallback, SlotLoads
from benchmarks.peers.execution import Slot, execute_request
from benchmarks.peers.isolation import require_isolation
from benchmarks.peers.packing import FleetPacker
from forerun.workloads.mixed import FLEET

MIN_POLL_TIMEOUT_S = 0.001
POLL_TIMEOUT_PER_CALL_S = 30e-6  # ray.wait visits every pending call, so it must run less often when there are many.
CONNECTION_OPTIONS = {
    "_node_ip_address": "127.0.0.1",
    "namespace": "peers",
    "log_to_driver": False,
    "logging_level": "error",
}


@contextmanager
def start_cluster(slot_count: int) -> Iterator[str]:
    require_isolation()
    context = ray.init(
        address="local",
        num_cpus=slot_count,
        num_gpus=0,
        # An explicit TPU count disables detection, which queries a metadata address.
        resources={"TPU": 0, "primary": slot_count - slot_count // 2, "audit": slot_count // 2},
        include_dashboard=False,
        object_store_memory=512 << 20,
        _temp_dir=str(Path.home()),
        **CONNECTION_OPTIONS,
    )
    with context:
        yield context.address_info["gcs_address"]


class RayBackend(Backend):
    def __init__(self, address: str, slot_count: int, on_result: ResultCallback) -> None:
        super().__init__(address, slot_count, on_result)
        ray.init(address=address, **CONNECTION_OPTIONS)
        self.pending: dict[ray.ObjectRef, Callable[[], None] | None] = {}  # What frees each call's capacity.

    def poll_results(self) -> bool:
        if not self.pending:
            return False
        timeout_s = max(MIN_POLL_TIMEOUT_S, POLL_TIMEOUT_PER_CALL_S * len(self.pending))
        references, _ = ray.wait(list(self.pending), num_returns=len(self.pending), timeout=timeout_s)
        for reference, result in zip(references, ray.get(references), strict=True):
            if release_capacity := self.pending.pop(reference):
                release_capacity()
            self.on_result(result)
        return True


class TaskBackend(RayBackend):
    """Ray's scheduler places each execution. Each role has half of the slots and its own processes."""

    def __init__(self, address: str, slot_count: int, on_result: ResultCallback) -> None:
        super().__init__(address, slot_count, on_result)
        function = ray.remote(enable_task_events=False)(execute_request)
        self._functions = [
            function.options(runtime_env={"env_vars": {"ROLE": role}}, resources={role: 1})
            for role in ("primary", "audit")
        ]

    def submit_launches(self, launches: list[Launch]) -> None:
        for launch in launches:
            for function, request in zip(self._functions, launch.requests, strict=True):
                self.pending[function.remote(request)] = None


class ActorBackend(RayBackend):
    """One actor per slot, shared by all coordinators."""

    def __init__(self, address: str, slot_count: int, on_result: ResultCallback) -> None:
        super().__init__(address, slot_count, on_result)
        actor_class = ray.remote(num_cpus=1, enable_task_events=False)(Slot)
        self._actors = [
            actor_class.options(name=f"slot-{slot}", get_if_exists=True, lifetime="detached").remote()
            for slot in range(slot_count)
        ]
        self._loads = SlotLoads(slot_count)
        self._methods = [actor.execute_request for actor in self._actors]

    def submit_launches(self, launches: list[Launch]) -> None:
        for launch in launches:
            for slot, request in zip(self._loads.acquire_pair(), launch.requests, strict=True):
                self.pending[self._methods[slot].remote(request)] = partial(self._loads.release_slot, slot)


class FleetBackend(RayBackend):
    """One threaded actor for each machine of mixed's fleet. A single coordinator packs the executions."""

    def __init__(self, address: str, slot_count: int, on_result: ResultCallback) -> None:
        super().__init__(address, slot_count, on_result)
        actor_class = ray.remote(num_cpus=1, enable_task_events=False)(Slot)
        self._actors = [actor_class.options(max_concurrency=size.slots).remote() for size in FLEET]
        self._packer = FleetPacker([(size.slots, size.memory_gb * 1024) for size in FLEET])

    def submit_launches(self, launches: list[Launch]) -> None:
        self._packer.add_launches(launches)
        for machine, size, request in self._packer.assign_requests():
            reference = self._actors[machine].execute_request.remote(request)
            self.pending[reference] = partial(self._packer.release_capacity, machine, size)

    def poll_results(self) -> bool:
        has_polled = super().poll_results()
        self.submit_launches([])
        return has_polled
