"""Runs the forerun command with one fault: python -m tests.harness.faulty_store FAULT ARGUMENTS..."""

import asyncio
import inspect
import os
import signal
import sys
import time
from types import SimpleNamespace

from msgspec.structs import force_setattr, replace

from forerun import atomic
from forerun.cli.main import main
from forerun.store import commands, tables
from forerun.store.etcd.client import EtcdClient
from forerun.store.etcd.directories import MemberDirectories
from forerun.store.maintenance import service as maintenance_service
from forerun.store.ordering import files, planner, replication
from forerun.store.ordering.supervisor import Supervisor
from forerun.store.ordering.table import RecordCopy

# The steps of a recovery, by name, with their owners. As a fault, the store is killed when that step first ends.
RECOVERY_STEPS = {
    "write_promise": planner,
    "allocate_directory": MemberDirectories,
    "sync_path": atomic,  # A temporary file is complete, and not yet renamed.
    "write_snapshot": files.RecordFile,
    "remove_member": EtcdClient,
    "add_learner": EtcdClient,
    "_plan_join": planner.StartPlanner,
    "promote_member": EtcdClient,
    "_promote_learner": Supervisor,
    "fetch_snapshot": replication,
    "append_entry": replication,
    "append_changes": files.RecordFile,
}
FAULTY_LOG_INDEX = 10


def build_faulty_module(fault):
    """Return the LaunchOptions.module for fault, a key of RECOVERY_STEPS, TIMING_FAULTS or MEMORY_FAULTS."""
    return __name__, fault


def crash_after(owner, name):
    step = getattr(owner, name)

    def run_and_crash(*arguments):
        step(*arguments)
        os.killpg(os.getpid(), signal.SIGKILL)

    async def await_and_crash(*arguments):
        await step(*arguments)
        os.killpg(os.getpid(), signal.SIGKILL)

    setattr(owner, name, await_and_crash if inspect.iscoroutinefunction(step) else run_and_crash)


def misapply_command():
    """Store one log entry with a wrong digest and a valid checksum."""
    execute = commands.AppendEntry.execute

    def execute_wrongly(command, transaction):
        if command.log_index == FAULTY_LOG_INDEX:
            commands.AppendEntry.execute = execute
            command.entry = replace(command.entry, batch_digest=bytes(32))
        return execute(command, transaction)

    commands.AppendEntry.execute = execute_wrongly


def flip_memory_bit():
    """Flip a bit in the digest of one log entry after its checksum was computed."""
    add_command = RecordCopy.add_command

    def add_and_flip(copy, command):
        for (table, key), value in command.changes.items():
            if table == tables.LOG_ENTRIES.name and key.endswith(f"/{FAULTY_LOG_INDEX}"):
                RecordCopy.add_command = add_command
                command.changes[table, key] = value[:30] + bytes([value[30] ^ 1]) + value[31:]
        add_command(copy, command)

    RecordCopy.add_command = add_and_flip


def flip_revision_bit():
    add_command = RecordCopy.add_command

    def add_and_flip(copy, command):
        add_command(copy, command)
        if any(key.endswith(f"/{FAULTY_LOG_INDEX}") for _, key in command.changes):
            RecordCopy.add_command = add_command
            force_setattr(command.head.position, "revision", command.head.position.revision ^ 1 << 60)

    RecordCopy.add_command = add_and_flip


def delay_snapshots():
    """Make the transfer of a snapshot last several compaction intervals."""
    fetch_snapshot, replication._COMPACTION_INTERVAL_S = replication.fetch_snapshot, 0.2

    async def fetch_slowly(*arguments):
        return await asyncio.sleep(1.5, await fetch_snapshot(*arguments))

    replication.fetch_snapshot = fetch_slowly


def set_clock_back():
    """Start generations an hour in the past."""
    planner.time = SimpleNamespace(monotonic=time.monotonic, time_ns=lambda: time.time_ns() - 3600 * 10**9)


def delay_repairs():
    """Repair only while starting, as if the next repair took very long."""
    maintenance_service.REPAIR_INTERVAL_S = 3600


TIMING_FAULTS = {function.__name__: function for function in (delay_snapshots, set_clock_back, delay_repairs)}
MEMORY_FAULTS = {function.__name__: function for function in (misapply_command, flip_memory_bit, flip_revision_bit)}

if __name__ == "__main__":
    fault = sys.argv.pop(1)
    if fault in MEMORY_FAULTS:
        MEMORY_FAULTS[fault]()
    elif fault in TIMING_FAULTS:
        TIMING_FAULTS[fault]()
    else:
        crash_after(RECOVERY_STEPS[fault], fault)
    main()
