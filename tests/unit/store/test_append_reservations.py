import asyncio
import math
from types import SimpleNamespace

from forerun.concurrency import cancel_tasks
from forerun.sink.protocol import PrepareAppend, ReserveAppend
from forerun.store.append_reservations import AppendReservations
from tests.harness.coroutines import run_async


async def start_reservation(reservations, ticket):
    task = asyncio.create_task(reservations.hold_reservation(ReserveAppend(SimpleNamespace(key=1), ticket)))
    return await asyncio.sleep(0, task)


@run_async
async def test_append_waits_only_for_earlier_tickets_of_its_job_that_were_reserved_before_it(monkeypatch):
    monkeypatch.setattr("forerun.store.append_reservations.APPEND_RESERVATION_S", 3600)
    reservations = AppendReservations()
    first = await start_reservation(reservations, 5)
    for request in PrepareAppend(2, math.inf), PrepareAppend(1, 4), PrepareAppend(1, 5):
        await reservations.wait_for_turn(request)
    waiter = asyncio.create_task(reservations.wait_for_turn(PrepareAppend(1, math.inf)))
    renewal, later = [await start_reservation(reservations, ticket) for ticket in (5, 6)]

    await cancel_tasks([first])
    assert not (await asyncio.wait([waiter], timeout=0.01))[0]
    await cancel_tasks([renewal])
    await waiter
    await cancel_tasks([later])


@run_async
async def test_reservation_of_a_paused_client_expires(monkeypatch):
    monkeypatch.setattr("forerun.store.append_reservations.APPEND_RESERVATION_S", 0.01)
    reservation = await start_reservation(reservations := AppendReservations(), 5)
    await reservations.wait_for_turn(PrepareAppend(1, math.inf))
    assert reservation.done()
