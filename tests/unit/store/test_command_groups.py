import asyncio

import pytest

from forerun.errors import ClusterUnavailableError
from forerun.store.etcd.client import MAX_VALUE_BYTES
from forerun.store.ordering.groups import CommandGrouper
from forerun.store.ordering.position import Head
from forerun.store.ordering.table import Table, Transaction
from tests.harness.coroutines import run_async, wait_until


@run_async
async def test_commands_that_arrive_during_an_entry_share_the_next_ones():
    entries, is_durable = [], asyncio.Event()

    async def run_entry(commands, ordered):
        entries.append((commands, ordered))
        await is_durable.wait()
        return list(map(len, commands))

    async def order_last_entry(entry_count):
        await wait_until(lambda: len(entries) == entry_count)
        entries[-1][1].set()

    grouper, large = CommandGrouper(run_entry), bytes(MAX_VALUE_BYTES)
    first = asyncio.create_task(grouper.run_command(b"a"))
    await wait_until(lambda: entries)
    cancelled, *others = (asyncio.create_task(grouper.run_command(each)) for each in (b"x", b"bb", b"ccc", large))
    await asyncio.sleep(0)
    cancelled.cancel()
    for entry_count in (1, 2, 3):
        await order_last_entry(entry_count)
    first.cancel()
    is_durable.set()

    assert await asyncio.gather(*others) == [2, 3, MAX_VALUE_BYTES]
    assert [commands for commands, _ in entries] == [[b"a"], [b"bb", b"ccc"], [large]]


@run_async
async def test_failed_entry_fails_only_its_own_commands():
    error = ClusterUnavailableError("etcd is down")

    async def run_entry(commands, ordered):
        if b"lost" in commands:
            raise error
        return commands

    grouper = CommandGrouper(run_entry)

    assert await asyncio.gather(grouper.run_command(b"lost"), grouper.run_command(b"a")) == [error, error]
    assert await grouper.run_command(b"b") == b"b"


def test_command_that_raises_leaves_the_changes_of_the_earlier_ones():
    table, transaction = Table("numbers", int), Transaction(Head(1), {}, {})
    transaction.put_record(table, "a", 1)
    records_hash = transaction.records_hash

    with pytest.raises(ZeroDivisionError), transaction.roll_back_on_error():
        transaction.put_record(table, "a", 2)
        transaction.put_record(table, "b", 3)
        raise ZeroDivisionError

    assert (transaction.read_table(table), transaction.records_hash) == ({"a": 1}, records_hash)
