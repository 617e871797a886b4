"""Loads a WDL document and checks its inputs."""

import os
from collections.abc import Iterator, Mapping
from itertools import chain
from pathlib import Path
from typing import Any

import WDL
from WDL import Error, Expr, Tree, Value
from WDL.CLI import make_read_source

from forerun.errors import InvalidInputError
from forerun.wdl.evaluation import compile_nodes
from forerun.wdl.host_paths import HostPaths, check_uri
from forerun.wdl.paths import is_uri, resolve_host_path
from forerun.wdl.task_scope import has_source_relative_paths
from forerun.wdl.values import PathValue, iterate_paths, rewrite_paths

_LOAD_ERRORS = (Error.SyntaxError, Error.ValidationError, Error.MultipleValidationErrors, Error.ImportError)


class Invocation:
    """A workflow or a lone task with its inputs. The constructor raises InvalidInputError."""

    def __init__(self, path: Path, inputs: Mapping[str, Any], task_name: str | None = None) -> None:
        try:
            document = WDL.load(str(path), read_source=make_read_source(False))  # type: ignore[no-untyped-call]
        except (*_LOAD_ERRORS, UnicodeDecodeError) as error:
            raise InvalidInputError(describe_error(error)) from None
        except OSError as error:
            raise InvalidInputError(f"cannot read {str(path)!r}: {error.strerror}") from None
        compile_nodes(document)
        self.target = _select_target(document, task_name)
        documents = list(_iterate_documents(document))
        self.task_names = {task.name for each in documents for task in each.tasks}
        self.source_texts = [each.source_text for each in documents]
        self.host_paths = HostPaths()
        for each in documents:
            if has_source_relative_paths(each.effective_wdl_version) and not is_uri(each.pos.abspath):
                self.host_paths.add_path(each.source_dir)
                self.host_paths.source_directories.add(each.source_dir)
        try:
            bindings = WDL.values_from_json(
                dict(inputs), self.target.available_inputs, self.target.required_inputs, self.target.name
            )
            paths = (path for each in bindings for path in iterate_paths(each.value))
            self.host_paths.objects.expect_files(path.value for path in paths if isinstance(path, Value.File))
            self.inputs = {each.name: rewrite_paths(each.value, self._add_host_path) for each in bindings}
            self.input_data = {name: value.json for name, value in self.inputs.items()}
        except Error.RuntimeError as error:
            raise InvalidInputError(f"invalid inputs of {self.target.name!r}: {error}") from None
        self.host_paths.add_strings(chain(_iterate_strings(document), *map(_iterate_strings, self.inputs.values())))

    def _add_host_path(self, value: PathValue) -> str:
        path = resolve_host_path(os.getcwd(), os.path.expanduser(value.value))
        check_uri(path)
        if not (self.host_paths.is_directory if isinstance(value, Value.Directory) else self.host_paths.is_file)(path):
            raise Error.InputError(f"{path!r} is not an existing {str(value.type).lower()}")
        self.host_paths.add_path(path)
        return path


def describe_error(error: BaseException) -> str:
    if isinstance(error, Error.MultipleValidationErrors):
        return "\n".join(map(describe_error, error.exceptions))
    message = str(error) or "a File or Directory that is not optional has no value"
    if isinstance(error, Error.ImportError) and error.__cause__:
        message += f": {describe_error(error.__cause__)}"
    position = getattr(error, "pos", None)
    return f"{position.uri}, line {position.line}: {message}" if position else message


def _select_target(document: Tree.Document, task_name: str | None) -> Tree.Workflow | Tree.Task:
    if document.workflow and task_name is None:
        return document.workflow
    tasks = [task for task in document.tasks if task_name in (None, task.name)]
    if len(tasks) != 1:
        names = [task.name for task in document.tasks]
        raise InvalidInputError(
            f"{document.pos.uri} must have a workflow, or --task must name one of its tasks {names}"
        )
    return tasks[0]


def _iterate_strings(node: Error.SourceNode | Value.Base) -> Iterator[str]:
    """Yield the strings in a value, or the string literals of a document and its imports."""
    if isinstance(node, Value.String):
        yield node.value
    elif isinstance(node, Expr.String) and not node.command and (literal := node.literal):
        yield literal.value
    for child in node.children:
        strings = _iterate_strings(child)
        # A relative path in a task's output section names a file of its working directory.
        is_output = isinstance(node, Tree.Task) and any(child is each for each in node.outputs)
        yield from filter(os.path.isabs, strings) if is_output else strings


def _iterate_documents(document: Tree.Document) -> Iterator[Tree.Document]:
    yield document
    for each in document.imports:
        assert each.doc
        yield from _iterate_documents(each.doc)
