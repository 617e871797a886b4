"""Opens a shell in a task's sandbox on this machine, through an executor of its own. See journal/debug-shell.md."""

import os
import tempfile
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from subprocess import CompletedProcess
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from forerun.blocking import run_blocking
from forerun.client.debug.terminal import connect_terminal
from forerun.client.export.definitions import read_spec
from forerun.client.reading.index import JobIndex
from forerun.client.status.monitor import ClusterMonitor
from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import ClusterUnavailableError, ForerunError, InvalidInputError
from forerun.job.format.graph import PartitionGraph
from forerun.job.format.spec import CommandSpec
from forerun.messages.stored_outputs import StoreOutputs
from forerun.net.tls import Role
from forerun.outputs import DIGEST_BYTES, SKIPPED_DIGEST, FileSet, Output, compute_output_digest
from forerun.sandbox.directory import remove_tree
from forerun.sink.records import CommandRecord, join_tool_sets
from forerun.text import escape_lines
from forerun.tools.names import describe_tree
from forerun.tools.sets import decode_tool_set
from forerun.trees.versions import TreeId
from forerun.worker.executor import Executor
from forerun.worker.request import ExecutionError, ExecutionRequest
from forerun.worker.synthetic.outputs import wrap_as_file


def run_shell(run_with_streams: Callable[[Sequence[int]], int], script: str | None) -> CompletedProcess[str]:
    """Call run_with_streams with the standard streams, or with files that supply script and capture its output."""
    if script is None:
        return CompletedProcess("bash", run_with_streams((0, 1, 2)))
    with tempfile.TemporaryFile() as stdin, tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
        stdin.write(f"{{ :; {script}\n}} < /dev/null".encode())  # No program may consume the rest of the script.
        stdin.seek(0)
        exit_status = run_with_streams([stdin.fileno(), stdout.fileno(), stderr.fileno()])
        stdout.seek(0)
        stderr.seek(0)
        return CompletedProcess(
            script, exit_status, *(file.read().decode(errors="replace") for file in (stdout, stderr))
        )


async def debug_task(
    config: ClusterConfig, monitor: ClusterMonitor, index: JobIndex, task_id: str, standard_fds: Sequence[int]
) -> int:
    """Run the shell with standard_fds as its stdin, stdout and stderr, and return its exit status."""
    task = await index.catalog.find_task(task_id)
    directory = Path(tempfile.mkdtemp(prefix="forerun-debug-"))
    try:
        executor = Executor(
            config, NodeConfig(name="debug", role=Role.CLIENT, address="127.0.0.1:0", data_dir=directory)
        )
        await executor.start()
        try:
            return await _Session(monitor, index, executor, standard_fds).run_shell(task)
        finally:
            await executor.close()
    except ExecutionError as error:
        raise ForerunError(f"cannot debug task {task_id!r} on this machine: {error}") from error
    finally:
        await run_blocking(remove_tree, directory)


class _Row(NamedTuple):
    """A committed or verified result."""

    output: Output | None
    digest: bytes
    omitted_inputs: list[int]
    record: CommandRecord | None


class _Session:
    """Gets each input from the stores, else from a worker through the stores, and else by computing it here."""

    def __init__(
        self,
        monitor: ClusterMonitor,
        index: JobIndex,
        executor: Executor,
        standard_fds: Sequence[int],
    ) -> None:
        self._monitor = monitor
        self._catalog = index.catalog
        self._executor = executor
        self._standard_fds = standard_fds
        self._index = index
        self._graphs: dict[int, PartitionGraph] = {}
        self._outputs: dict[int, FileSet] = {}  # The verified outputs that the executor holds.
        self._rows: dict[int, _Row] = {}

    async def run_shell(self, task: int) -> int:
        request = await self._create_request(task, [])
        if not isinstance(request.spec, CommandSpec):
            raise InvalidInputError(f"task {request.spec.id!r} is synthetic, so it has no sandbox")
        inputs = await self._list_inputs(task)
        await self._restore_outputs(inputs)
        request = replace(await self._create_request(task, inputs), trees=await self._compare_trees(task))
        if os.isatty(self._standard_fds[0]):
            self._print_note('run the script with: bash -euo pipefail "$FORERUN_SCRIPT"')
        with connect_terminal(self._standard_fds) as terminal:
            result = await self._executor.run_request(replace(request, slot=terminal, shell_fds=terminal.shell_fds))
        assert isinstance(result.output, bytes)
        return result.output[0]

    async def _list_inputs(self, task: int) -> list[int]:
        """Return the inputs that the task runs with. _rows then has them all, and the task if it has a result."""
        inputs = await self._catalog.get_task_inputs(task)
        await self._load_rows({task, *inputs} - self._rows.keys())
        omitted = set(self._rows[task].omitted_inputs) if task in self._rows else set(inputs) - self._rows.keys()
        if omitted and task not in self._rows:
            graph = await self._load_graph(task)
            has_failed = task in self._index.get_failures(self._catalog.job.run)
            if not has_failed or len(omitted) > graph.max_failed_inputs.get(task - graph.first_task, 0):
                task_id, input_id = [await self._catalog.get_task_id(each) for each in (task, min(omitted))]
                raise InvalidInputError(f"task {task_id!r} has no verified inputs: {input_id!r} is not committed")
        rules, rows = (await self._catalog.get_input_rules(task)).translate_inputs(inputs), self._rows
        inputs = [each for each in inputs if each not in omitted]
        skipped = {each for each in inputs if rows[each].digest == SKIPPED_DIGEST}
        if (read_inputs := rules.select_read_inputs(inputs, skipped, lambda each: rows[each].output)) is None:
            raise InvalidInputError(f"task {await self._catalog.get_task_id(task)!r} is skipped, so it has no sandbox")
        return read_inputs

    async def _load_rows(self, tasks: set[int]) -> None:
        for read_batches in self._index.read_verified_rows, self._index.read_records:  # A row may commit meanwhile.
            async for batch in read_batches(tasks):
                records = join_tool_sets(batch.commands, batch.tool_sets)
                for index, (task, output) in enumerate(zip(batch.tasks, batch.outputs, strict=True)):
                    digest = batch.digests[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]
                    self._rows[task] = _Row(output, digest, batch.omitted_inputs.get(task, []), records.get(task))

    async def _restore_outputs(self, tasks: list[int]) -> None:
        await self._fetch_outputs(tasks)
        pending = list(tasks)
        inputs_by_task: dict[int, list[int]] = {}
        while pending:
            if (task := pending[-1]) in self._outputs:
                pending.pop()
            elif task in inputs_by_task:
                await self._compute_output(task, inputs_by_task.pop(task))
            else:
                inputs_by_task[task] = await self._list_inputs(task)
                await self._fetch_outputs(inputs_by_task[task])
                pending += inputs_by_task[task]

    async def _fetch_outputs(self, tasks: list[int]) -> None:
        outputs = {}
        for task in set(tasks) - self._outputs.keys():
            if task not in self._rows:
                raise ForerunError(
                    f"the result of {await self._catalog.get_task_id(task)!r} was just revoked; try again"
                )
            if (output := self._rows[task].output) is not None:
                outputs[task] = await self._convert_to_input(task, output)
        if missing_outputs := await self._hold_outputs(outputs):
            await self._copy_to_stores(list(missing_outputs))
            await self._hold_outputs(missing_outputs)

    async def _hold_outputs(self, outputs: dict[int, FileSet]) -> dict[int, FileSet]:
        """Fetch outputs from the stores, and return those that they lack."""
        tasks, missing_outputs = list(outputs), {}
        if tasks:
            request = await self._create_request(tasks[0], [])
            try:
                await self._executor.replicate_outputs(request.partition_key, tasks, list(outputs.values()))
            except ExecutionError as error:
                if not error.input_indices:
                    raise
                missing_outputs = {tasks[index]: outputs[tasks[index]] for index in error.input_indices}
        self._outputs |= {task: output for task, output in outputs.items() if task not in missing_outputs}
        return missing_outputs

    async def _copy_to_stores(self, tasks: list[int]) -> None:
        job = self._catalog.job
        if scheduler := await self._monitor.select_scheduler():
            for partition, own_tasks in self._catalog.split_by_partition(np.array(tasks)).items():
                request = StoreOutputs(job.id, partition, own_tasks.tolist())
                with suppress(ClusterUnavailableError):
                    await self._monitor.call_while_responsive(scheduler, request, type(None))

    async def _compute_output(self, task: int, inputs: list[int]) -> None:
        request = await self._create_request(task, inputs)
        self._print_note(f"the cluster no longer has the output of {request.spec.id!r}; computing it on this machine")
        output = (await self._executor.run_request(request)).output
        if compute_output_digest(output) != self._rows[task].digest:
            raise ForerunError(
                f"on this machine, task {request.spec.id!r} gives another output than the verified one; "
                "use a machine with the workers' programs and mounts"
            )
        self._outputs[task] = await self._convert_to_input(task, output)

    async def _compare_trees(self, task: int) -> dict[str, TreeId]:
        """Return this machine's versions of the trees that task last ran on, and name those that differ."""
        failure = self._index.get_failures(self._catalog.job.run).get(task)
        record = self._rows[task].record if task in self._rows else failure and failure.command
        seen_trees = decode_tool_set(record.tool_set).trees if record else {}
        reports = await self._executor.trees.own.report_trees(seen_trees)
        own_trees = {name: report.id for name, report in reports.items() if report.id}
        for name, own_tree in own_trees.items():
            if own_tree.version != (seen_version := seen_trees[name].version):
                self._print_note(
                    f"{describe_tree(name)} differs on this machine from what the task saw: "
                    f"its digest is {own_tree.version.hex()}, not {seen_version.hex()}"
                )
        return own_trees

    async def _convert_to_input(self, task: int, output: Output) -> FileSet:
        task_id = await self._catalog.get_task_id(task)
        return (
            wrap_as_file(task_id, output) if isinstance(output, bytes) else replace(output, task_id=task_id, sources=[])
        )

    async def _create_request(self, task: int, inputs: list[int]) -> ExecutionRequest:
        graph = await self._load_graph(task)
        vertex, spec = task - graph.first_task, read_spec(graph, task)
        if isinstance(spec, CommandSpec) and task in self._rows and (record := self._rows[task].record):
            spec.sources = [
                replace(each, pin=pin) for each, pin in zip(spec.sources, record.source_digests, strict=True)
            ]
        return ExecutionRequest(
            job_key=self._catalog.job.key,
            partition=0,
            task=task,
            spec=spec,
            settings=self._catalog.settings,
            inputs=[self._outputs[each] for each in inputs],
            input_tasks=inputs,
            cpus=int(graph.cpus[vertex]),
            memory_mb=int(graph.memory_mb[vertex]),
            units={name: list(range(count)) for name, count in spec.resources} if isinstance(spec, CommandSpec) else {},
            corruption=None,
            omits_all_inputs=not inputs and bool(graph.levels[vertex]),
            input_levels=[await self._read_level(each) for each in inputs],
            submitted_at=self._catalog.job.input_time,
        )

    async def _read_level(self, task: int) -> int:
        graph = await self._load_graph(task)
        return int(graph.levels[task - graph.first_task])

    async def _load_graph(self, task: int) -> PartitionGraph:
        if (partition := self._catalog.find_partition(task)) not in self._graphs:
            self._graphs[partition] = await self._catalog.read_graph(partition)
        return self._graphs[partition]

    def _print_note(self, text: str) -> None:
        os.write(self._standard_fds[2], f"forerun: {escape_lines(text)}\n".encode())
