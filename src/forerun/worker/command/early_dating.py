"""Gets a command's result before its inputs' times. See journal/bugs/many-equal-inputs-are-dated-in-the-future.md."""

import asyncio
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack, suppress

from forerun.messages.worker import ErrorKind
from forerun.outputs import compute_output_digest
from forerun.worker.command.layout import EarlyDating
from forerun.worker.request import ExecutionError, ProducedOutput

RunScript = Callable[[EarlyDating], AbstractAsyncContextManager[ProducedOutput]]


class _UnconfirmedOutputError(Exception):
    """After an exception, the exit of a script's context waits until its files are deleted."""


async def run_early(run_script: RunScript, lead_s: float, holds: AsyncExitStack) -> ProducedOutput | None:
    """Return the output of BACKDATED if another dating repeats it, or None after lead_s. holds keeps its files."""
    try:
        async with asyncio.timeout(lead_s) as timeout:
            if produced := await _find_repeated_output(run_script, holds):
                return produced
            await asyncio.sleep(lead_s)
    except TimeoutError:
        if not timeout.expired():
            raise
    return None


async def _find_repeated_output(run_script: RunScript, holds: AsyncExitStack) -> ProducedOutput | None:
    """Raises the ExecutionError of a script that fails under every dating, unless it declares bad data."""
    backdated_digest, errors = b"", list[ExecutionError]()
    for dating in EarlyDating:
        try:
            with suppress(_UnconfirmedOutputError):
                async with AsyncExitStack() as stack:
                    produced = await stack.enter_async_context(run_script(dating))
                    if (digest := compute_output_digest(produced.output)) == backdated_digest:
                        holds.push_async_exit(stack.pop_all())
                        return produced
                    if dating is EarlyDating.BACKDATED:
                        backdated_digest = digest
                    raise _UnconfirmedOutputError
        except ExecutionError as error:
            if error.kind is not ErrorKind.TASK_FAILED:
                raise
            errors.append(error)
    if len(errors) == len(EarlyDating) and errors[-1].is_inconclusive:
        raise errors[-1]
    return None
