"""`forerun check` for a workflow: expands it with the outputs of the first executions, until no call is left."""

import os
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

from msgspec import json

from forerun.check.report import CheckReport, StepCheck
from forerun.check.selection import JobSamples
from forerun.check.session import OnVerdict, Session, list_names, open_session
from forerun.errors import InvalidInputError
from forerun.job.format.reader import split_blocks
from forerun.machine import get_core_count, get_task_memory_mb
from forerun.paths import parse_local_path
from forerun.wdl.calls import CallOptions, TaskLine
from forerun.wdl.check_inputs import reduce_inputs
from forerun.wdl.document import Invocation
from forerun.wdl.expansion import Expansion, History
from forerun.wdl.files import JobResults, RunFiles
from forerun.wdl.images import ImageTable
from forerun.wdl.runtime import parse_filter_option

_WORKFLOW_STEP = "(workflow)"


def check_wdl(
    path: str | os.PathLike[str],
    inputs: Mapping[str, Any] | None = None,
    groups: str | Sequence[str] = (),
    *,
    task: str | None = None,
    images: bool = True,
    allowed_paths: Sequence[str | os.PathLike[str]] = (),
    postprocess: Mapping[str, str] | None = None,
    normalize: str | Sequence[str] = (),
    on_verdict: OnVerdict | None = None,
) -> CheckReport:
    """Like forerun.check_job. The other arguments are those of run_wdl."""
    inputs, groups = inputs or {}, list_names(groups)
    with open_session(on_verdict) as session:
        fetch_image = ImageTable(session.directory / "images.json", keeps_pins=False).fetch_image
        options = CallOptions(
            fetch_image=fetch_image if images else None,
            postprocess=postprocess or {},
            normalize=parse_filter_option(normalize),
            max_size=(get_core_count(), get_task_memory_mb()),
        )

        def create_expander(values: Mapping[str, Any]) -> _Expander:
            invocation = Invocation(parse_local_path("path", path), values, task)
            invocation.host_paths.allow_paths(allowed_paths)
            return _Expander(session, invocation, options)

        expander = create_expander(inputs)
        if expander.expansion.errors:
            raise InvalidInputError("\n".join(expander.expansion.errors[:10]))
        if (samples := expander.read_samples()) and samples.groups:
            groups = groups or samples.rank_groups()[:1]
            peers = samples.list_peer_groups(groups[0])
            reduce_to_groups = partial(
                reduce_inputs, inputs, expander.expansion.lines, peers, directory=session.directory
            )
            if set(groups) < set(peers) and (reduced := create_expander(reduce_to_groups(groups))).has_only_groups(
                groups, peers
            ):
                reduced.run_calls(None)
                if len(groups) == 1 and session.has_failed_join():  # It may need two samples.
                    groups = [*groups, next(each for each in peers if each not in groups)]
                    (reduced := create_expander(reduce_to_groups(groups))).run_calls(None)
                return reduced.create_report(groups)
        return expander.create_report(expander.run_calls(groups))


class _Expander:
    def __init__(self, session: Session, invocation: Invocation, options: CallOptions) -> None:
        self._session, self._results = session, JobResults(read_file=session.read_file)
        files = RunFiles(session.directory / "files", invocation.host_paths, self._results)
        self._expand_workflow = partial(Expansion, invocation.target, invocation.inputs, files, options, History())
        self.expansion = self._expand_workflow()

    def read_samples(self) -> JobSamples | None:
        text = json.Encoder().encode_lines([{"job": {"entrypoint": False}}, *self.expansion.lines])
        return JobSamples(lambda: split_blocks(text)) if self.expansion.lines else None

    def run_calls(self, groups: list[str] | None) -> list[str]:
        """None selects all samples, and no groups select one. Returns those that were selected."""
        lines = list[TaskLine]()
        while lines != self.expansion.lines and (samples := self.read_samples()):
            lines, selected = self.expansion.lines, []
            if groups is not None and samples.groups:
                selected = groups or samples.rank_groups()[:1]
            selected = self._session.run_samples(samples, selected, self._session.directory)
            groups = selected or groups
            outputs, results = self._session.list_outputs(), self._results
            results.file_sets = {task_id: output for task_id, output in outputs.items() if output}
            results.publisher_ids = {each: [each] for each in results.file_sets}
            results.failed_ids = outputs.keys() - results.file_sets.keys()
            self.expansion = self._expand_workflow()
        return groups or []

    def has_only_groups(self, groups: list[str], peers: list[str]) -> bool:
        """Return whether reduce_inputs has removed the other peers. A group may be named after its new index."""
        remaining = {line.get("group") for line in self.expansion.lines}.intersection(peers)
        return len(remaining) <= len(groups) and not self.expansion.errors

    def create_report(self, groups: list[str]) -> CheckReport:
        checks = [StepCheck(_WORKFLOW_STEP, "failed", message=error) for error in self.expansion.errors]
        if not self.expansion.is_complete:
            message = "some calls need values that failed or that other samples have; give inputs with one sample"
            checks.append(StepCheck(_WORKFLOW_STEP, "not checked", message=message))
        samples = self.read_samples()
        return self._session.create_report(groups, samples.list_steps() if samples else [], checks)
