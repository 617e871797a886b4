"""Evaluates expressions as far as the committed results allow. miniwdl supplies the semantics."""

import io
import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, partial, reduce
from itertools import chain
from pathlib import Path
from typing import IO, cast

from WDL import Env, Error, Expr, StdLib, Tree, Type, Value
from WDL._util import byte_size_units

from forerun.errors import ForerunError
from forerun.wdl.files import RunFiles
from forerun.wdl.manifests import iterate_referenced_ids, iterate_referenced_outputs
from forerun.wdl.partial_collections import PARTIAL_FUNCTIONS, PartialUses, derive_items, list_partial_items
from forerun.wdl.paths import parse_output_path, select_match
from forerun.wdl.references import can_embed_path
from forerun.wdl.values import (
    PartialValue,
    PendingError,
    Unknown,
    are_outputs_listed,
    cache_by_identity,
    can_contain_outputs,
    coerce_known_value,
    convert_parts,
    create_array,
    has_paths,
    has_text,
    is_safe_coercion,
    iterate_outputs,
    iterate_paths,
    iterate_required_paths,
    require_value,
)

_MapIndex = dict[tuple[type, object], tuple[int, Value.Base]]  # The index and the item of each entry, by key.
_TOTAL_FUNCTIONS = {"defined", "flatten", "length", "select_all"}  # Evaluator itself evaluates their operands.


class Scope(Env.Bindings[Value.Base], ABC):
    """The names and the files that an expression sees. A name is evaluated when it is first used."""

    wdl_version: str
    task_id: str  # Of a workflow's scope, the corresponding prefix.
    directory: str  # Where relative paths start.
    # Replaces the paths at which this scope sees files of the client's host. RunFiles keeps it, but must not the scope.
    resolve_external_paths: Callable[[str], str] = str

    @property
    def call_id(self) -> str:
        """task_id without the suffix of a repeated execution."""
        return self.task_id.partition("+")[0]

    @abstractmethod
    def get_value(self, name: str) -> PartialValue: ...

    @abstractmethod
    def resolve_path(self, path: str) -> str:
        """Translate a path of this scope to one of RunFiles."""

    def resolve_read_path(self, path: str) -> str:
        """Like resolve_path, for a file that an expression reads or measures."""
        return self.resolve_path(path)

    def localize_path(self, path: str) -> str:
        """The inverse of resolve_path."""
        return path

    def resolve_content(self, content: bytes) -> bytes:
        """Translate the paths in a file that a `write_` function creates, if only other scopes will read it."""
        return content

    def call_output_function(self, name: str, argument: str = "") -> Value.Base:
        """Evaluate glob, stdout or stderr. miniwdl's type check confines them to a task's outputs."""
        raise NotImplementedError(name)

    def __getitem__(self, name: str) -> Value.Base:
        return require_value(self.get_value(name))


class _Name(Expr.Get):
    """A name with any members, such as `sample.id`. miniwdl's class would need and visit all of `sample`."""

    name: str
    members: tuple[str, ...]

    def eval(self, env: Env.Bindings[Value.Base], stdlib: StdLib.Base, **kwargs: object) -> Value.Base:
        return require_value(self.get_value(cast(Scope, env)))

    def get_value(self, scope: Scope) -> PartialValue:
        return reduce(get_member, self.members, scope.get_value(self.name))


class _Template(Expr.String):
    """A string or a command. miniwdl's classes decode or dedent their text in each evaluation."""

    texts: list[str | Expr.Placeholder]

    def _eval(self, env: Env.Bindings[Value.Base], stdlib: StdLib.Base) -> Value.String:
        texts = [text if isinstance(text, str) else text._eval_impl(env, stdlib).value for text in self.texts]
        return Value.String("".join(texts))


def compile_nodes(node: Error.SourceNode) -> None:
    """Prepare a type-checked document for evaluation through a Scope."""
    for child in node.children:
        compile_nodes(child)
    if isinstance(node, Tree.Task | Tree.Workflow):
        writes = (each for each in iterate_nodes(node) if getattr(each, "function_name", "").startswith("write_"))
        for index, write in enumerate(writes):  # Unlike a line number, the index survives most edits.
            vars(write)["write_index"] = index
    if isinstance(node, Expr.Get) and isinstance(node.expr, _Name | Expr.Ident):
        members = (*getattr(node.expr, "members", ()), *filter(None, [node.member]))
        _replace_class(node, _Name, name=node.expr.name, members=members)
    elif isinstance(node, Expr.TaskCommand):
        _replace_class(node, _Template, texts=node._dedent(node.parts))
    elif type(node) is Expr.String:
        texts = [node._decode_escapes(node.pos, each) if isinstance(each, str) else each for each in node.parts[1:-1]]
        _replace_class(node, _Template, texts=texts)


def _replace_class(node: Expr.Base, node_class: type[Expr.Base], **attributes: object) -> None:
    vars(node).update(attributes)
    node.__class__ = node_class


class _Function(StdLib.Function):
    def __init__(self, evaluate: Callable[[Expr.Apply, Scope], PartialValue]) -> None:
        self._evaluate = evaluate

    def infer_type(self, expr: Expr.Apply) -> Type.Base:
        return expr.type

    def __call__(self, expr: Expr.Apply, env: Env.Bindings[Value.Base], stdlib: StdLib.Base) -> Value.Base:
        return require_value(self._evaluate(expr, cast(Scope, env)))


class _Library(StdLib.Base):
    """miniwdl's standard library, on the files of the last of scopes."""

    def __init__(self, wdl_version: str, files: RunFiles, scopes: list[Scope]) -> None:
        super().__init__(wdl_version)
        self._files, self._scopes = files, scopes
        self._call_sites: list[str] = []
        for name, function in list(vars(self).items()):
            if name.startswith("write_") and isinstance(function, StdLib.Function):
                setattr(self, name, _Function(partial(self._call_write_function, function)))

    def _call_write_function(self, function: StdLib.Function, expression: Expr.Apply, scope: Scope) -> Value.Base:
        self._call_sites.append(f"{scope.call_id} {vars(expression)['write_index']}")
        try:
            return function(expression, scope, self)
        finally:
            self._call_sites.pop()

    def _devirtualize_filename(self, filename: str) -> str:
        return self._files.fetch_file(self._scopes[-1].resolve_read_path(filename))

    def _read(self, parse: Callable[[str], Value.Base]) -> Callable[[Value.File], Value.Base]:
        """miniwdl's method uses the encoding of the client's locale."""
        return lambda file: parse(Path(self._devirtualize_filename(file.value)).read_text("utf-8"))

    def _resolve_source_relative_path(self, filename: str) -> str:
        scope = self._scopes[-1]
        if filename.startswith("/"):
            return filename
        path = scope.resolve_path(filename)  # An operand of a comparison need not exist.
        return scope.localize_path(path) if parse_output_path(path) or os.path.exists(path) else path

    def _join_paths_default_directory(self) -> str:
        return self._scopes[-1].directory

    def _write(self, serialize: Callable[[Value.Base, IO[bytes]], None]) -> Callable[[Value.Base], Value.File]:
        def write_value(value: Value.Base) -> Value.File:
            serialize(value, content := io.BytesIO())
            scope = self._scopes[-1]
            data = scope.resolve_content(content.getvalue())
            path = self._files.write_file(data, self._call_sites[-1], scope.resolve_external_paths)
            return Value.File(scope.localize_path(path))

        return write_value


def iterate_nodes(node: Error.SourceNode) -> Iterator[Error.SourceNode]:
    yield node
    for child in node.children:
        yield from iterate_nodes(child)


@cache_by_identity
def _list_reads(expression: Expr.Base) -> list[tuple[Expr.Base, bool]]:
    """Return the argument of each read function, and whether a condition decides on the read."""
    name = expression.function_name if isinstance(expression, Expr.Apply) else ""
    is_choice = isinstance(expression, Expr.IfThenElse) or name in ("_land", "_lor")
    children = _list_children(expression)
    return ([(children[0], False)] if name.startswith("read_") else []) + [
        (argument, is_conditional or (is_choice and index > 0))
        for index, child in enumerate(children)
        for argument, is_conditional in _list_reads(child)
    ]


def _list_children(expression: Expr.Base) -> list[Expr.Base]:
    return [child for child in expression.children if isinstance(child, Expr.Base)]


@cache_by_identity
def _find_first_candidate(expression: Expr.Base) -> Expr.Base | None:
    """Return `name` in `select_first([name, ...])`, if it is a collection that needs no coercion."""
    match expression:
        case Expr.Apply(function_name="select_first", arguments=[Expr.Array(items=[Expr.Get() as first, *_]), *_]):
            if isinstance(first.type, Type.Array | Type.Map) and first.type.copy(optional=False) == expression.type:
                return first
    return None


def coerce_to_paths(value: Value.Base) -> Value.Base:
    """Return the argument of `size` or of a read function, with its strings as files."""
    if has_paths(value.type):
        return value
    file_type = Type.File(optional=True)
    if isinstance(value, Value.Array):
        return Value.Array(file_type, [coerce_to_paths(item) for item in value.value])
    return value.coerce(file_type) if isinstance(value, Value.String) else value


class Evaluator:
    """Serves one expansion. Beyond miniwdl, it indexes, measures and zips arrays of which some items are Unknown."""

    def __init__(self, files: RunFiles, partial_uses: PartialUses) -> None:
        self.files, self.partial_uses = files, partial_uses
        self._deferral_count = 0  # The operations that lacked an operand, except those that cannot fail.
        self._scopes: list[Scope] = []
        self._libraries: dict[str, _Library] = {}
        self._map_indexes: dict[int, tuple[PartialValue, _MapIndex]] = {}  # By id, which the reference keeps unique.
        self._referring_values: dict[int, tuple[PartialValue, bool]] = {}  # Likewise.

    def evaluate(self, expression: Expr.Base, scope: Scope) -> PartialValue:
        """Raises miniwdl's RuntimeError if the expression fails."""
        # Expr.eval visits every item of its result, so the next cases also keep `items[index]` in a scatter linear.
        if type(expression) is _Name:
            return expression.get_value(scope)
        if type(expression) is Expr.Ident:
            return scope.get_value(expression.name)
        if type(expression) is Expr.Get:
            return get_member(self.evaluate(expression.expr, scope), expression.member)
        if first := _find_first_candidate(expression):
            value = self.evaluate(first, scope)
            if value.is_defined if isinstance(value, Unknown) else value.value is not None:
                return value
        self._scopes.append(scope)
        try:
            return expression.eval(scope, self._get_library(scope.wdl_version))
        except Error.RuntimeError as error:
            if isinstance(error.__cause__, ForerunError):  # miniwdl wraps an outage of the stores too.
                raise error.__cause__ from None
            if not isinstance(error, PendingError) and not isinstance(error.__cause__, PendingError):
                raise
        finally:
            self._scopes.pop()
        # The evaluation stopped at the first file. All of them must be published along with their task.
        for argument in (argument for argument, is_conditional in _list_reads(expression) if not is_conditional):
            with suppress(Error.RuntimeError):
                for path in iterate_paths(coerce_to_paths(self._require(argument, scope))):
                    self.files.fetch_file(scope.resolve_read_path(path.value))
        value = self._describe_unknown(expression, scope)
        if not isinstance(value, Unknown) or value.is_defined or has_paths(expression.type):
            return value

        def is_source(part: Expr.Base) -> bool:
            return type(part) is Expr.Ident and self.can_name_outputs(scope.get_value(part.name))

        is_listed = not can_embed_path(expression, is_source)
        return Unknown(is_listed=is_listed, list_operands=lambda: [value], list_partial_items=value.list_partial_items)

    def evaluate_checked(self, expression: Expr.Base, scope: Scope, target: Type.Base) -> tuple[PartialValue, bool]:
        """Also return whether a later evaluation as a target can fail, as for the known `length([read_int(file)])`."""
        count = self._deferral_count
        value = self.evaluate(expression, scope)
        can_coercion_fail = isinstance(value, Unknown) and not is_safe_coercion(expression.type, target)
        return value, can_coercion_fail or self._deferral_count > count

    def evaluate_operand(self, expression: Expr.Base, scope: Scope) -> PartialValue:
        """Evaluate an expression that may never be reached. It publishes nothing, and a failure is Unknown."""
        with self.files.discard_reads(), suppress(Error.RuntimeError, FileNotFoundError):
            return self.evaluate(expression, scope)
        return Unknown()

    def has_late_reads(self, expression: Expr.Base, scope: Scope) -> bool:
        """Return whether a pending expression may read a file that evaluate cannot have published yet."""
        reads = _list_reads(expression)
        return any(
            is_conditional or type(self.evaluate_operand(each, scope)) is Unknown for each, is_conditional in reads
        )

    def find_entry_index(self, scope: Scope, expression: Expr.Base, key: Value.Base) -> int | None:
        """Return the index of key among the entries or partial items of the map expression, if it is known."""
        if not isinstance(value := self.evaluate_operand(expression, scope), Value.Map | Unknown):
            return None
        index = self._index_map(value) if _is_stored_value(expression) else _create_map_index(value)
        with suppress(Error.RuntimeError, FileNotFoundError, KeyError):
            return index[_get_index_key(key.coerce(next(iter(expression.type.parameters))))][0]
        return None

    def can_name_outputs(self, value: PartialValue) -> bool:
        """Return whether value has, or may come to have, a call's output as a path or within a text."""
        if id(value) not in self._referring_values:
            is_referring = can_contain_outputs(value) or any(iterate_referenced_ids(value, self.files))
            self._referring_values[id(value)] = value, is_referring
        return self._referring_values[id(value)][1]

    def check_paths(self, value: Value.Base, value_type: Type.Base, scope: Scope) -> Value.Base:
        """Replace each missing path with None, or raise if value_type does not allow that."""
        missing = {
            path.value
            for path in iterate_paths(value)
            if not self.files.check_path_type(scope.resolve_path(path.value), isinstance(path, Value.Directory))
        }
        if not missing:
            return value
        if required := missing.intersection(iterate_required_paths(value, value_type)):
            raise Error.InputError(f"no such file or directory for a value of type {value_type}: {min(required)!r}")
        return Value.rewrite_paths(value, lambda path: None if path.value in missing else path.value)

    def _require(self, expression: Expr.Base, scope: Scope) -> Value.Base:
        return require_value(self.evaluate(expression, scope))

    def _get_library(self, wdl_version: str) -> _Library:
        if wdl_version not in self._libraries:
            library = self._libraries[wdl_version] = _Library(wdl_version, self.files, self._scopes)
            functions = {"_at": self._get_item, "length": self._get_length, "size": self._measure_size}
            functions["defined"] = self._is_defined
            functions |= dict.fromkeys(("glob", "stdout", "stderr"), self._call_output_function)
            for name in sorted(vars(library).keys() & {"contains", "contains_key"}):
                functions[name] = partial(self._call_search, getattr(library, name))
            vars(library).update({name: _Function(function) for name, function in functions.items()})
        return self._libraries[wdl_version]

    def _describe_unknown(self, expression: Expr.Base, scope: Scope) -> PartialValue:
        """Return what is known about an expression whose evaluation is pending."""
        if isinstance(expression, Expr.IfThenElse):
            condition = self.evaluate(expression.condition, scope)
            if isinstance(condition, Unknown):
                self._deferral_count += 1
                return Unknown()
            return self.evaluate(expression.consequent if condition.value else expression.alternative, scope)
        name = expression.function_name if isinstance(expression, Expr.Apply) else ""
        if isinstance(expression, Expr.Apply) and name == "_at":
            return self._get_item(expression, scope)
        item_lister = cache(partial(self._derive_items, name, expression, scope)) if name in PARTIAL_FUNCTIONS else None
        is_literal = isinstance(expression, Expr.Array | Expr.Pair | Expr.Map | Expr.Struct)
        is_total = isinstance(expression, Expr.Array | Expr.Pair) or name in _TOTAL_FUNCTIONS
        self._deferral_count += not (is_total or name == "zip")
        if not is_literal and name not in ("flatten", "select_all", "select_first", "zip"):
            list_operands = partial(self._list_embedded_operands, expression, scope)
            return Unknown(list_operands=list_operands, list_partial_items=item_lister)
        parts = [self.evaluate(child, scope) for child in _list_children(expression)]
        first_items, last_items = list_items(parts[0]), list_items(parts[-1])
        if isinstance(expression, Expr.Array):
            return create_array([coerce_value(part, *expression.type.parameters) for part in parts])
        if isinstance(expression, Expr.Pair):
            return _create_pair(*parts)
        if isinstance(expression, Expr.Struct):
            return Unknown(members=dict(zip(expression.members, parts, strict=True)))
        if name == "select_first":
            first = next((item for item in first_items or () if not isinstance(item, Value.Null)), Unknown())
            if not isinstance(first, Unknown):
                return first
            return Unknown(iterate_outputs(first), list_partial_items=first.list_partial_items)
        if name == "flatten" and first_items is not None and None not in (rows := list(map(list_items, first_items))):
            return Unknown(items=[item for row in rows for item in row or ()])
        if name == "zip" and first_items is not None and last_items is not None and len(first_items) == len(last_items):
            return Unknown(items=list(map(_create_pair, first_items, last_items)))
        self._deferral_count += name == "zip"
        is_listed = all(
            are_outputs_listed(part) and not any(iterate_referenced_outputs(part, self.files)) for part in parts
        )
        outputs = chain.from_iterable(map(iterate_outputs, parts))
        return Unknown(outputs, is_listed=is_listed, list_operands=lambda: parts, list_partial_items=item_lister)

    def _derive_items(self, function_name: str, expression: Expr.Base, scope: Scope) -> list[PartialValue]:
        operand = self.evaluate_operand(_list_children(expression)[0], scope)
        items = [each.value for each in derive_items(function_name, operand)]
        if function_name == "as_map":
            keys = [_get_index_key(key) for item in items if not isinstance(key := get_member(item, "left"), Unknown)]
            if len(set(keys)) < len(keys):
                return [Unknown()]  # The function fails whatever the other items are.
        return items

    def _list_embedded_operands(self, expression: Expr.Base, scope: Scope) -> list[PartialValue]:
        """Return the operands whose paths the value of expression can contain."""
        if getattr(expression, "function_name", "").startswith(("basename", "read_")):
            return []
        children = (each for each in _list_children(expression) if has_paths(each.type) or has_text(each.type))
        return [self.evaluate_operand(child, scope) for child in children]

    def _get_item(self, expression: Expr.Apply, scope: Scope) -> PartialValue:
        container, key = (self.evaluate(argument, scope) for argument in expression.arguments)
        self._deferral_count += isinstance(key, Unknown) or (isinstance(container, Unknown) and container.items is None)
        if isinstance(key, Unknown):
            return Unknown()
        if type(container) is Value.Array and type(key) is Value.Int and 0 <= key.value < len(container.value):
            return container.value[int(key.value)]
        if isinstance(container, Value.Map) and isinstance(expression.arguments[0], Expr.Get):
            entry = self._index_map(container).get(_get_index_key(key))
            if entry is not None:
                return entry[1]
        if not isinstance(container, Unknown):
            container = self._resolve_keys(container, scope) if isinstance(container, Value.Map) else container
            return StdLib._At(self._get_library(scope.wdl_version))._call_eager(expression, [container, key])
        is_partial_map = container.list_partial_items and isinstance(expression.arguments[0].type, Type.Map)
        if is_partial_map and self.partial_uses.request_use(id(expression)):
            return entry[1] if (entry := self._index_map(container).get(_get_index_key(key))) else Unknown()
        if container.items is None:
            is_match = container.is_glob and isinstance(expression.type, Type.File)
            matches = select_match(container.outputs, key.value) if is_match else []
            is_listed = container.is_listed and len(matches) == len(container.outputs)
            is_choice = container.outputs or container.list_partial_items  # A result decides on the items' positions.
            return Unknown(matches, is_listed=is_listed, list_operands=tuple if is_choice else container.list_operands)
        if not 0 <= (index := int(key.value)) < len(container.items):
            raise Error.OutOfBounds(expression.arguments[1], "Array index out of bounds")
        return container.items[index]

    def _index_map(self, value: Value.Map | Unknown) -> _MapIndex:
        """miniwdl searches a map linearly, which would make `map[key]` in a scatter quadratic."""
        if id(value) not in self._map_indexes:
            self._map_indexes[id(value)] = value, _create_map_index(value)
        return self._map_indexes[id(value)][1]

    def _call_search(self, function: StdLib.EagerFunction, expression: Expr.Apply, scope: Scope) -> PartialValue:
        collection, operand = (self._require(argument, scope) for argument in expression.arguments)
        return function._call_eager(expression, [self._resolve_keys(collection, scope), operand])

    def _resolve_keys(self, collection: Value.Base, scope: Scope) -> Value.Base:
        """Resolve an array's paths or a map's keys as miniwdl does the searched one. A task's outputs are relative."""

        def resolve_key(key: Value.Base) -> Value.Base:
            if (type(key) is not Value.File and type(key) is not Value.Directory) or key.value.startswith("/"):
                return key
            return self._get_library(scope.wdl_version)._coerce_source_relative_path(key, key.type)

        if isinstance(collection, Value.Array) and has_paths(collection.type):
            return Value.Array(collection.type.item_type, list(map(resolve_key, collection.value)))
        if isinstance(collection, Value.Map) and has_paths(collection.type.item_type[0]):
            return Value.Map(collection.type.item_type, [(resolve_key(key), item) for key, item in collection.value])
        return collection

    def _is_defined(self, expression: Expr.Apply, scope: Scope) -> PartialValue:
        value = self.evaluate(expression.arguments[0], scope)
        if isinstance(value, Unknown) and not value.is_defined:
            return Unknown()
        return Value.Boolean(not isinstance(value, Value.Null))

    def _get_length(self, expression: Expr.Apply, scope: Scope) -> PartialValue:
        value = self.evaluate(expression.arguments[0], scope)
        if isinstance(value, Unknown):
            return Unknown() if value.items is None else Value.Int(len(value.items))
        return StdLib._Length(scope.wdl_version)._call_eager(expression, [value])

    def _measure_size(self, expression: Expr.Apply, scope: Scope) -> PartialValue:
        value, *units = (self._require(argument, scope) for argument in expression.arguments)
        if (unit := units[0].value if units else "B") not in byte_size_units:
            raise Error.EvalError(expression, f"size(): invalid unit {unit!r}")
        paths = (scope.resolve_read_path(path.value) for path in iterate_paths(coerce_to_paths(value)))
        return Value.Float(sum(map(self.files.measure_size, paths)) / byte_size_units[unit])

    def _call_output_function(self, expression: Expr.Apply, scope: Scope) -> PartialValue:
        arguments = [self._require(argument, scope).value for argument in expression.arguments]
        return scope.call_output_function(expression.function_name, *arguments)


def _is_stored_value(expression: Expr.Base) -> bool:
    """Return whether expression only selects an existing value, so that an index of it can be used again."""
    if isinstance(expression, Expr.IfThenElse):
        return _is_stored_value(expression.consequent) and _is_stored_value(expression.alternative)
    return isinstance(expression, Expr.Get)


def _create_map_index(value: Value.Map | Unknown) -> _MapIndex:
    entries = enumerate(list_partial_items(value))
    known_pairs = ((index, each.value) for index, each in entries if isinstance(each, Value.Pair))
    pairs = known_pairs if isinstance(value, Unknown) else enumerate(value.value)
    return {_get_index_key(key): (index, item) for index, (key, item) in pairs}


def _get_index_key(key: Value.Base) -> tuple[type, object]:
    """The text of a Float has only six decimals."""
    return type(key), key.value if isinstance(key, Value.Float) else str(key)


def get_member(value: PartialValue, member: str | None) -> PartialValue:
    if member is None:
        return value
    if isinstance(value, Unknown):
        if member in value.members:
            return value.members[member]
        return Unknown(is_listed=not can_contain_outputs(value), list_operands=lambda: [value])
    if isinstance(value, Value.Null):
        raise Error.RuntimeError(f"cannot take the member {member!r} of an undefined value")
    result: Value.Base = value.value[member == "right"] if isinstance(value, Value.Pair) else value.value[member]
    return result


def list_items(value: PartialValue) -> list[PartialValue] | None:
    """Return the items of an array, unless its length is unknown."""
    if isinstance(value, Unknown):
        return None if value.items is None else list(value.items)
    return list(value.value) if isinstance(value, Value.Array) else None


def coerce_value(value: PartialValue, value_type: Type.Base) -> PartialValue:
    if isinstance(value, Unknown):
        return convert_parts(value, value_type, coerce_value)
    return coerce_known_value(value, value_type)


def _create_pair(left: PartialValue, right: PartialValue) -> PartialValue:
    if isinstance(left, Unknown) or isinstance(right, Unknown):
        return Unknown(members={"left": left, "right": right})
    return Value.Pair(left.type, right.type, (left, right))
