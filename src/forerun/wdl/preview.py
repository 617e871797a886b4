"""Visits every call that may run, before the results that decide on it are known."""

from WDL import Tree

from forerun.wdl.calls import CallOptions, evaluate_image
from forerun.wdl.expansion import Expansion, History, Position, Values
from forerun.wdl.files import RunFiles
from forerun.wdl.task_scope import TaskScope
from forerun.wdl.values import Unknown


class Preview(Expansion):
    """Of a task, it evaluates only the image. Its expressions fix the versions of the host's files that they name."""

    visits_pending_nodes = True

    def __init__(self, target: Tree.Workflow | Tree.Task, inputs: Values, files: RunFiles) -> None:
        self.image_references: set[str] = set()
        self.step_groups: dict[str, set[str | None]] = {}
        super().__init__(target, inputs, files, CallOptions(), History())

    def _expand_task(self, task: Tree.Task, inputs: Values, position: Position, *unused: object) -> Values:
        self.step_groups.setdefault(position.step, set()).add(position.group)
        scope = TaskScope(self.evaluator, task, position.task_id, inputs)
        self.image_references.update(filter(None, [evaluate_image(self.evaluator, scope, task, inputs)]))
        return {each.name: Unknown() for each in task.outputs}
