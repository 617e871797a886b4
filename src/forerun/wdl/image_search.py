"""Finds the names of images that are known before the calls that use them can be expanded."""

from WDL import Tree

from forerun.wdl.calls import CallOptions, evaluate_image
from forerun.wdl.expansion import Expansion, History, Position, Values
from forerun.wdl.files import RunFiles
from forerun.wdl.task_scope import TaskScope
from forerun.wdl.values import Unknown


class ImageSearch(Expansion):
    """Visits every call that may run, and evaluates only its image."""

    visits_pending_nodes = True

    def __init__(self, target: Tree.Workflow | Tree.Task, inputs: Values, files: RunFiles) -> None:
        self.references: set[str] = set()
        super().__init__(target, inputs, files, CallOptions(), History())

    def _expand_task(self, task: Tree.Task, inputs: Values, position: Position, *unused: object) -> Values:
        scope = TaskScope(self.evaluator, task, position.task_id, inputs)
        self.references.update(filter(None, [evaluate_image(self.evaluator, scope, task, inputs)]))
        return {each.name: Unknown() for each in task.outputs}
