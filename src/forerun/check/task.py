"""The check of one task. Its consumers read the output of its first execution, whatever the verdict."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from itertools import chain, islice
from pathlib import Path

from msgspec import json
from msgspec.structs import replace

from forerun.blocking import run_blocking
from forerun.check import variation
from forerun.check.comparison import Comparison, read_start
from forerun.check.joins import create_stand_in, remove_input_words
from forerun.check.machine import Machine
from forerun.check.report import FileDifference, State, StepCheck
from forerun.check.selection import SelectedTask, TaskName
from forerun.job.format.input_rules import InputRules
from forerun.job.format.spec import CommandSpec, get_task_settings
from forerun.normalize.names import DIRECTORY_ORDER
from forerun.outputs import FileSet
from forerun.worker.redaction import redact_environment
from forerun.worker.request import ExecutionError, ExecutionRequest

_MAX_SCANNED_FILE_COUNT = 10_000


def list_input_ids(task: SelectedTask) -> list[str]:
    """Return those that the task reads, and then the others."""
    line = task.line
    return list(dict.fromkeys([*line.inputs, *line.after, *([line.run_if.input] if line.run_if else [])]))


class TaskCheck:
    """request has no inputs. The paths of external files are relative to base_directory."""

    def __init__(
        self,
        machine: Machine,
        task: SelectedTask,
        request: ExecutionRequest,
        inputs: list["TaskCheck"],
        base_directory: Path,
    ) -> None:
        self.task, self.inputs = task, inputs
        self.name = TaskName(task.line.id, task.step, task.line.group)
        self.output: FileSet | None = None  # This and the next two fields are final once has_run is set.
        self.is_skipped = False
        self.has_failed = False  # Every way to run it has been tried.
        self.has_run = asyncio.Event()
        self.is_confirmed = False  # It and its ancestors have had their real inputs, and equal outputs or a skip.
        self._machine, self._request, self._base_directory = machine, request, base_directory
        # A name by each value of `environment` that the task or an ancestor may have written into an output.
        self._variables: dict[str, str] = {value: name for name, value in (task.line.environment or {}).items()}
        for each in inputs:
            self._variables |= each._variables
        self.verdict = asyncio.create_task(self._check_task())
        self.verdict.add_done_callback(lambda _: self.has_run.set())

    async def _check_task(self) -> StepCheck:
        for each in self.inputs:
            await each.has_run.wait()
        line, omitted_inputs = self.task.line, self.task.omitted_inputs
        blockers = [each.name.id for each in self.inputs if not (each.output or each.is_skipped)]
        if len(blockers) > line.max_failed_inputs or 0 < len(blockers) == len(self.inputs):
            return self._create_verdict("not checked", f"its input {blockers[0]!r} has no output")
        if (inputs := self._select_read_inputs()) is None:
            self.is_skipped = True
            self.has_run.set()
            self.is_confirmed = await self._has_confirmed_inputs()
            return self._create_verdict("not checked", "it is skipped; name a sample that runs it with --group")
        if line.network and not await self._has_confirmed_inputs():
            message = "it has the network, so it runs only on complete inputs whose ancestry is reproducible"
            return self._create_verdict("not checked", message)
        errors = []
        for message, request in self._iterate_requests(inputs):
            try:
                differences = await self._compare_executions(request)
            except ExecutionError as error:
                if self.output:
                    return self._create_verdict(
                        "failed", f"the first execution succeeded, but a later one did not: {error}"
                    )
                errors.append(f"{message}: {error}" if message else str(error))
                continue
            self.is_confirmed = not differences and await self._has_confirmed_inputs()
            return self._create_verdict("not reproducible" if differences else "reproducible", message, differences)
        self.has_failed = True
        remedy = ["if it needs more samples, name each with --group"] * bool(omitted_inputs)
        return self._create_verdict("failed", "\n".join(errors[:1] + remedy))

    def _select_read_inputs(self) -> list["TaskCheck"] | None:
        line, indices = self.task.line, {each: index for index, each in enumerate(list_input_ids(self.task))}
        gate, gate_file = (indices[line.run_if.input], line.run_if.exists) if line.run_if else (None, "")
        rules = InputRules(tuple(range(len(line.inputs), len(indices))), gate, gate_file, line.optional_inputs)
        inputs = {indices[each.name.id]: each for each in self.inputs if each.output or each.is_skipped}
        skipped = {index for index, each in inputs.items() if each.is_skipped}
        selected = rules.select_read_inputs(list(inputs), skipped, lambda index: inputs[index].output)
        return None if selected is None else [inputs[index] for index in selected]

    async def _has_confirmed_inputs(self) -> bool:
        await asyncio.gather(*(each.verdict for each in self.inputs))
        return not self.task.omitted_inputs and all(each.is_confirmed for each in self.inputs)

    def _iterate_requests(self, inputs: list["TaskCheck"]) -> Iterator[tuple[str, ExecutionRequest]]:
        """Yield the ways to run the task until one succeeds, each with a description."""
        line, spec, omitted_inputs = self.task.line, self._request.spec, self.task.omitted_inputs
        outputs = {each.name.id: (each.output, each.task.level) for each in inputs if each.output}

        def create_request() -> ExecutionRequest:
            pairs = [outputs[each] for each in line.inputs if each in outputs]
            values, levels = [output for output, _ in pairs], [level for _, level in pairs]
            return replace(self._request, spec=spec, inputs=values, input_levels=levels)

        if not (omitted_inputs and isinstance(spec, CommandSpec)):
            yield "", create_request()
            return
        if not (line.max_failed_inputs or line.optional_inputs):  # Otherwise the command expects omissions.
            spec = replace(spec, command=remove_input_words(spec.command, {each.id for each in omitted_inputs}))
        yield "ran without the inputs of other samples", create_request()
        spec, named_outputs = self._request.spec, [(each.name, each.output) for each in inputs if each.output]
        for omitted in omitted_inputs:
            if stand_in := create_stand_in(omitted, named_outputs):
                outputs[omitted.id] = stand_in, self.task.level - 1
        yield "ran with copies in place of the inputs of other samples", create_request()

    async def _compare_executions(self, request: ExecutionRequest) -> list[FileDifference]:
        if not isinstance(spec := request.spec, CommandSpec):
            self.output = (await self._machine.run_request(request))[1]
            return []
        async with self._machine.reserve_slots(request):
            started_at = time.time()
            request, first = await self._machine.run_request(variation.create_first_request(request))
        self.output, first_times = first, (started_at, time.time())
        self.has_run.set()
        filters = get_task_settings(request.settings, spec).filters
        inputs = [each for each in request.inputs if isinstance(each, FileSet)]
        comparison = Comparison(
            self._machine.executor.open_file,
            self._machine.directory,
            filters,
            {file.digest for each in inputs for file in each.files} | {file.digest for file in spec.files},
            spec.outputs,
            variation.compile_date_pattern(first_times),
            cache(lambda date: any(date in text for text in self._iterate_given_texts(inputs))),
        )

        async def compare_later_execution(directory_order: int) -> list[FileDifference]:
            async with self._machine.reserve_slots(request):
                later_request = variation.create_later_request(request, directory_order, first_times)
                later = await self._machine.run_request(later_request)
            try:
                return await run_blocking(comparison.list_differences, [first.files, later[1].files])
            finally:
                self._machine.drop_output(*later)

        await asyncio.sleep(variation.SEPARATION_S)
        differences = await compare_later_execution(-1)
        if DIRECTORY_ORDER in filters or all(each.filters for each in differences):
            return differences
        remaining = {each.path: each for each in await compare_later_execution(1)}
        return [
            each if each.filters else _blame_directory_order(each, remaining.get(each.path)) for each in differences
        ]

    def _iterate_given_texts(self, inputs: list[FileSet]) -> Iterator[bytes]:
        """Yield the task's definition, and the start of each file that it is given. Blocks."""
        yield json.encode((self.task.line, self._request.settings.environment))
        for file in islice(chain.from_iterable(each.files for each in inputs), _MAX_SCANNED_FILE_COUNT):
            yield from (file.path.encode(), read_start(self._machine.executor.open_file(file)))
        for source in (self.task.line.files or {}).values():
            root = self._base_directory / (source if isinstance(source, str) else source.path)
            for path in filter(Path.is_file, islice(chain([root], root.rglob("*")), _MAX_SCANNED_FILE_COUNT)):
                with suppress(OSError):
                    yield from (bytes(path), read_start(path.open("rb")))

    def _create_verdict(self, state: State, message: str, differences: list[FileDifference] | None = None) -> StepCheck:
        def redact_text(text: str) -> str:
            spec, settings = self._request.spec, self._request.settings
            return redact_environment(text, spec, settings, self._variables) if isinstance(spec, CommandSpec) else text

        redacted = [replace(each, description=redact_text(each.description)) for each in differences or ()]
        return StepCheck(self.name.step, state, self.name.id, redacted, redact_text(message))


def _blame_directory_order(difference: FileDifference, remainder: FileDifference | None) -> FileDifference:
    """No filter of outputs removes difference. remainder is what is left of it with equal orders of directories."""
    if remainder and not remainder.filters:
        return remainder
    return replace(difference, filters=sorted([DIRECTORY_ORDER, *(remainder.filters if remainder else ())]))
