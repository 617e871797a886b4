"""Checks the tasks of a job, which a front end may extend or change between calls."""

import asyncio
import os
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec import json, to_builtins
from msgspec.structs import replace

from forerun.check.machine import PARTITION_KEY, Machine
from forerun.check.report import CheckReport, StepCheck, build_report
from forerun.check.selection import JobSamples, SelectedTask
from forerun.check.task import TaskCheck, list_input_ids
from forerun.client.loop_thread import LoopThread
from forerun.client.reuse.graph import JobGraph
from forerun.job.compile.compiler import compile_blocks
from forerun.job.format.reader import read_blocks, split_blocks
from forerun.job.format.schema import ParsedHeader
from forerun.job.format.spec import CommandSpec
from forerun.outputs import FileSet, OutputFile
from forerun.paths import parse_local_path
from forerun.sandbox.directory import remove_tree
from forerun.worker.request import ExecutionRequest

if TYPE_CHECKING:
    from forerun.job.builder.job import Job

OnVerdict = Callable[[StepCheck], object]


def check_job(
    job: "Job | str | os.PathLike[str]",
    groups: str | Sequence[str] = (),
    *,
    normalize: str | Sequence[str] | None = None,
    on_verdict: OnVerdict | None = None,
) -> CheckReport:
    """Execute groups, or by default one sample, and the joins above them twice on this machine, and compare.

    normalize replaces the header's. on_verdict gets each task's result. An invalid job raises InvalidInputError.
    """
    with open_session(on_verdict) as session:
        if isinstance(job, str | os.PathLike):
            path = parse_local_path("job", job)
        else:
            job.write(path := session.directory / "job.jsonl")
        samples = JobSamples(partial(read_blocks, path))
        if normalize is not None:
            samples.header.normalize = list_names(normalize)
        groups = session.run_samples(samples, list_names(groups) or samples.rank_groups()[:1], path.parent)
        return session.create_report(groups, samples.list_steps())


def list_names(names: str | Sequence[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(dict.fromkeys(names))


@contextmanager
def open_session(on_verdict: OnVerdict | None) -> Iterator["Session"]:
    """Its files lie under $TMPDIR."""
    with ExitStack() as stack:
        stack.callback(remove_tree, directory := Path(tempfile.mkdtemp(prefix="forerun-check-")).resolve())
        stack.callback((loop := LoopThread()).stop)
        session = Session(loop, Machine(directory), on_verdict)
        loop.run(session.start())
        stack.callback(lambda: loop.run(session.close()))
        yield session


class Session:
    def __init__(self, loop: LoopThread, machine: Machine, on_verdict: OnVerdict | None) -> None:
        self.directory = machine.directory
        self._loop, self._machine, self._on_verdict = loop, machine, on_verdict
        self._requests: dict[bytes, ExecutionRequest] = {}  # By _encode_definition.
        self._checks: dict[str, TaskCheck] = {}  # By task id, of the latest selection.
        self._verdicts: list[asyncio.Task[StepCheck]] = []  # Of every selection.

    async def start(self) -> None:
        await self._machine.start()

    async def close(self) -> None:
        for verdict in self._verdicts:
            verdict.cancel()
        await asyncio.gather(*self._verdicts, return_exceptions=True)
        await self._machine.close()

    def run_samples(self, samples: JobSamples, groups: list[str], base_directory: Path) -> list[str]:
        """Return once each selected task has had its first execution. No unchanged task runs again.

        Returns groups, with a second one if one has failed a join or skipped a step.
        Without groups, the whole job runs.
        """
        tasks = samples.select_tasks(groups)
        self._compile_tasks(samples.header, tasks, base_directory)
        self._loop.run(self._run_tasks(tasks, base_directory))
        checks = self._checks.values()
        skipped_steps = {each.name.step for each in checks if each.is_skipped and each.name.group}
        has_failed_join = any(each.has_failed and each.task.omitted_inputs for each in checks)
        if len(groups) == 1 < len(samples.groups) and (has_failed_join or skipped_steps - self.list_executed_steps()):
            second_group = next(each for each in samples.rank_groups() if each not in groups)
            return self.run_samples(samples, [*groups, second_group], base_directory)
        return groups

    def has_failed_join(self) -> bool:
        return any(each.has_failed and each.inputs and not each.name.group for each in self._checks.values())

    def list_executed_steps(self) -> set[str]:
        return {each.name.step for each in self._checks.values() if each.output or each.has_failed}

    def list_outputs(self) -> dict[str, FileSet | None]:
        """Return the output of each selected task that is not skipped, or None if it has none."""
        return {task_id: each.output for task_id, each in self._checks.items() if not each.is_skipped}

    def read_file(self, file: OutputFile) -> bytes:
        with self._machine.executor.open_file(file) as reader:
            return reader.read()

    def create_report(self, groups: list[str], steps: list[str], other_checks: Sequence[StepCheck] = ()) -> CheckReport:
        """Wait for the verdicts."""

        async def gather_verdicts() -> list[StepCheck]:
            return await asyncio.gather(*(each.verdict for each in self._checks.values()))

        verdicts, ranks = self._loop.run(gather_verdicts()), {step: index for index, step in enumerate(steps)}
        message = "the selected samples do not reach it; name one that does with --group"
        verdicts += [StepCheck(step, "not checked", message=message) for step in steps]
        return build_report(groups, [*sorted(verdicts, key=lambda each: ranks[each.step]), *other_checks])

    def _compile_tasks(self, header: ParsedHeader, tasks: list[SelectedTask], base_directory: Path) -> None:
        """Only the external files of tasks are read. Blank lines keep the numbers of lines for errors."""
        lines = {each.line_number: line for each in tasks if (line := _encode_definition(each)) not in self._requests}
        if not lines:
            return
        fields = {name: value for name, value in to_builtins(header).items() if name != "line_number"}
        text, line_number = bytearray(json.encode({"job": fields})), 1
        for number in sorted(lines):
            text += b"\n" * max(number - line_number, 1) + lines[number]
            line_number = number
        job = compile_blocks(split_blocks(text), base_directory, 1)
        self._loop.run(self._machine.add_files(job))
        graph, definitions = JobGraph(job.manifest, job.blobs), {each.line.id: each for each in tasks}
        for index, spec in enumerate(map(graph.decode_spec, range(len(graph)))):
            cpus, memory_mb = graph.cpus.item(index), graph.memory_mb.item(index)
            request = ExecutionRequest(*PARTITION_KEY, 0, spec, graph.settings, [], [], cpus, memory_mb, None)
            request.submitted_at = self._machine.started_at
            if isinstance(spec, CommandSpec):
                request.units = {name: list(range(count)) for name, count in spec.resources}
            self._requests[_encode_definition(definitions[spec.id])] = request

    async def _run_tasks(self, tasks: list[SelectedTask], base_directory: Path) -> None:
        earlier_checks, checks = self._checks, dict[str, TaskCheck]()
        for task in tasks:
            inputs = [checks[each] for each in list_input_ids(task) if each in checks]
            check = earlier_checks.get(task.line.id)
            if not check or (check.task.line, check.inputs) != (task.line, inputs):
                request = self._requests[_encode_definition(task)]
                check = TaskCheck(self._machine, task, request, inputs, base_directory)
                check.verdict.add_done_callback(self._report_verdict)
                self._verdicts.append(check.verdict)
            checks[task.line.id] = check
        self._checks = checks
        for check in checks.values():
            await check.has_run.wait()

    def _report_verdict(self, verdict: "asyncio.Task[StepCheck]") -> None:
        if self._on_verdict and not verdict.cancelled() and not verdict.exception():
            self._on_verdict(verdict.result())


def _encode_definition(task: SelectedTask) -> bytes:
    return json.encode(replace(task.line, inputs=(), after=(), run_if=None))
