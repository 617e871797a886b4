"""`forerun check` for a workflow: expands it with the outputs of the first executions, until no call is left."""

import os
from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from typing import Any

from msgspec import json
from msgspec.structs import replace
from WDL import Tree

from forerun.check.report import CheckReport, StepCheck
from forerun.check.selection import JobSamples
from forerun.check.session import OnVerdict, Session, list_names, open_session
from forerun.errors import InvalidInputError
from forerun.job.format.reader import split_blocks
from forerun.machine import get_core_count, get_task_memory_mb
from forerun.paths import parse_local_path
from forerun.wdl.calls import CallOptions, TaskLine
from forerun.wdl.check_inputs import find_input_uses, reduce_inputs
from forerun.wdl.document import Invocation
from forerun.wdl.expansion import Expansion, History
from forerun.wdl.files import JobResults, RunFiles
from forerun.wdl.images import ImageTable
from forerun.wdl.preview import Preview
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
        fetch_image = ImageTable(session.directory / "images.json", keeps_pins=False).resolve_image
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
        step_groups = expander.preview_steps()
        if (samples := expander.read_samples()) and samples.groups:
            groups = groups or samples.rank_groups()[:1]
            peers = samples.list_peer_groups(groups[0])
            key_sets = expander.list_reducible_keys(groups[0], inputs)

            def check_groups(groups: list[str]) -> tuple[CheckReport, bool] | None:
                """Also return whether a join has failed. Returns None unless the inputs list the samples."""
                reports = []
                reductions = [reduce_inputs(inputs, keys, peers, groups, session.directory) for keys in key_sets]
                for values in {tuple(each): each for each in reductions}.values():
                    if (reduced := create_expander({**inputs, **values})).has_only_groups(groups, peers):
                        reduced.run_calls(None)
                        reports.append(replace(reduced.create_report(groups, step_groups), reduced_inputs=list(values)))
                        if not (session.has_failed_join() or reduced.expansion.errors):
                            return reports[-1], False
                return (reports[0], True) if reports else None

            if set(groups) < set(peers) and (result := check_groups(groups)):
                report, has_failed_join = result
                unreached_steps = [each.step for each in report.steps if not each.task_id and each.step in step_groups]
                reaching_groups = set[str | None]().union(*(step_groups[each] for each in unreached_steps))
                others = [each for each in peers if each not in groups and (has_failed_join or each in reaching_groups)]
                if len(groups) == 1 and others:
                    report, _ = check_groups([*groups, others[0]]) or result
                return report
        return expander.create_report(expander.run_calls(groups), step_groups)


class _Expander:
    def __init__(self, session: Session, invocation: Invocation, options: CallOptions) -> None:
        self._session, self._invocation = session, invocation
        self._results = JobResults(read_file=session.read_file)
        files = RunFiles(session.directory / "files", invocation.host_paths, self._results)
        self._expand_workflow = partial(Expansion, invocation.target, invocation.inputs, files, options, History())
        self.expansion = self._expand_workflow()

    def preview_steps(self) -> dict[str, set[str | None]]:
        """Return the groups in which each step may run."""
        invocation = self._invocation
        files = RunFiles(self._session.directory / "files", invocation.host_paths, JobResults())
        return Preview(invocation.target, invocation.inputs, files).step_groups

    def list_reducible_keys(self, group: str, keys: Iterable[str]) -> list[set[str]]:
        """Return the inputs that list the peers of group, and then also those that a join may pair with them."""
        workflow, (step, scatter_id) = self._invocation.target, self.expansion.labels.get_scatter(group)
        assert isinstance(workflow, Tree.Workflow)
        uses = find_input_uses(workflow, step.split(".") if step else (), scatter_id)
        names = {key: key.removeprefix(f"{workflow.name}.") for key in keys}
        return [
            {key for key, name in names.items() if name in uses.itemized},
            {key for key, name in names.items() if name not in uses.shared},
        ]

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

    def create_report(self, groups: list[str], steps: Iterable[str]) -> CheckReport:
        """steps are those that the workflow may run with all of its samples."""
        checks = [StepCheck(_WORKFLOW_STEP, "failed", message=error) for error in self.expansion.errors]
        if not self.expansion.is_complete:
            message = "some calls need values that failed or that other samples have; give inputs with one sample"
            checks.append(StepCheck(_WORKFLOW_STEP, "not checked", message=message))
        samples = self.read_samples()
        all_steps = dict.fromkeys([*(samples.list_steps() if samples else ()), *steps])
        return self._session.create_report(groups, list(all_steps), checks)
