"""Applies a task's filters to the files that its supervisor has collected."""

import errno
from collections.abc import Callable, Iterable
from itertools import chain
from pathlib import Path

from forerun.job.format.patterns import PathPattern
from forerun.job.format.spec import CommandSpec, OutputRule, list_output_rules
from forerun.messages.worker import ErrorKind
from forerun.normalize.edits import NormalizationError
from forerun.normalize.names import FILTER_VERSIONS
from forerun.outputs import FileSet, OutputFile
from forerun.worker.command.layout import DirectoryLayout
from forerun.worker.request import ExecutionError, ExecutionRequest


def filter_outputs(
    files: list[OutputFile], directory: Path, request: ExecutionRequest, layouts: list[DirectoryLayout]
) -> list[OutputFile]:
    """The blobs of files, and of the result, are in directory. Blocks."""
    from forerun.normalize.outputs import apply_filters, list_output_files  # Most workers never need these.
    from forerun.normalize.workspace import Workspace

    spec, filters = request.spec, request.settings.filters
    assert isinstance(spec, CommandSpec)
    if unsupported := dict(filters.items() - FILTER_VERSIONS.items()):
        message = f"normalize: this release lacks the job's versions of the filters {unsupported}; submit a new job"
        raise ExecutionError(ErrorKind.PERMANENT, message)
    input_digests = {file.digest for each in request.inputs if isinstance(each, FileSet) for file in each.files}
    input_digests.update(file.digest for file in chain(spec.files, *(each.sources for each in layouts)))
    level = max(request.input_levels, default=0) + 1 if request.inputs else 0
    workspace = Workspace(files, lambda file: open(directory / file.digest.hex(), "rb"), directory)  # noqa: SIM115
    try:
        apply_filters(workspace, filters, input_digests, list_selectors(spec.outputs), request.has_mounted_file, level)
        return list_output_files(workspace, request.inline_bytes)
    except NormalizationError as error:
        raise ExecutionError(ErrorKind.TASK_FAILED, str(error)) from error
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise ExecutionError(ErrorKind.OUT_OF_SPACE, f"normalize: {error.strerror}") from error
        raise


def list_selectors(outputs: Iterable[str | OutputRule]) -> list[Callable[[str], bool]]:
    """Return for each of outputs a test of whether it matches a path itself, and not one of its directories."""
    return [
        PathPattern(each.path).matches if each.is_pattern else each.path.__eq__ for each in list_output_rules(outputs)
    ]
