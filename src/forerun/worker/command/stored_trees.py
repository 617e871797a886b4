"""Runs a task whose stored directories this worker has already built, at a cost that is independent of their size."""

from collections.abc import Awaitable, Callable, Hashable
from contextlib import ExitStack, suppress

from msgspec.structs import asdict

from forerun.job.format.spec import CommandSpec, ExternalFile, list_output_rules
from forerun.lru import LruCache
from forerun.worker.command.external_files import ExpansionRequiredError, ExternalLayout, SpecWithLayout
from forerun.worker.command.shared_files import SharedFiles
from forerun.worker.request import ExecutionRequest, ExecutionResult

_MAX_LAYOUT_COUNT = 256

ExpandSpec = Callable[[ExecutionRequest, CommandSpec], Awaitable[CommandSpec]]
# The second argument lists stored files to hold besides those of the request's spec.
ExecuteRequest = Callable[[ExecutionRequest, list[ExternalFile]], Awaitable[ExecutionResult]]


class StoredTreeCache:
    """Caches the layouts of earlier executions, by everything that decides the content and times of the trees."""

    def __init__(self, shared_files: SharedFiles) -> None:
        self._shared_files = shared_files
        self._layouts: LruCache[Hashable, ExternalLayout] = LruCache(_MAX_LAYOUT_COUNT)

    async def run_request(
        self, request: ExecutionRequest, expand_spec: ExpandSpec, execute_request: ExecuteRequest
    ) -> ExecutionResult:
        """Execute a request whose spec has directories, and expand them only if necessary."""
        spec = request.spec
        assert isinstance(spec, CommandSpec)
        stored_flags = tuple(file.is_stored for file in spec.files)
        key = tuple(spec.directories), tuple(spec.mtime_ranks), stored_flags, request.settings.confined
        with ExitStack() as holds, suppress(ExpansionRequiredError):
            if (layout := self._layouts.get(key)) and not _has_inner_outputs(spec) and self._hold_trees(layout, holds):
                request.spec = SpecWithLayout(**asdict(spec), earlier_layout=layout)
                return await execute_request(request, [tree.origin for tree in layout.stored_trees.values()])
        expanded = request.spec = SpecWithLayout(**asdict(await expand_spec(request, spec)))
        result = await execute_request(request, [])
        if (layout := expanded.layout) and _has_only_trees(spec, layout):
            self._layouts[key] = layout.copy_trees(layout.single_files.files)
        return result

    def _hold_trees(self, layout: ExternalLayout, holds: ExitStack) -> bool:
        return all(
            tree.origin_version == self._shared_files.get_blob_version(tree.origin.digest)
            and holds.enter_context(self._shared_files.hold_built_directory(tree.key)) == tree.root
            for tree in layout.stored_trees.values()
        )


def _has_only_trees(spec: CommandSpec, layout: ExternalLayout) -> bool:
    names = {directory.name for directory in spec.directories}
    return layout.stored_trees.keys() == names and layout.single_files.files == tuple(spec.files)


def _has_inner_outputs(spec: CommandSpec) -> bool:
    prefixes = tuple(f"{directory.name}/" for directory in spec.directories)
    return any(rule.path.startswith(prefixes) for rule in list_output_rules(spec.outputs))
