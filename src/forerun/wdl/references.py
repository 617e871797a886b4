"""Decides whether a value that is still unknown may come to name an output of a call, also within a string.

A later append would publish that output, so no group may be released before the value is known.
"""

from collections.abc import Callable, Set
from functools import cache

from WDL import Expr, Tree

from forerun.wdl.values import has_paths, has_text


def can_embed_path(expression: Expr.Base, is_source: Callable[[Expr.Base], bool]) -> bool:
    """Return whether the text or path of a part of expression that satisfies is_source can reach its value."""
    if not (has_text(expression.type) or has_paths(expression.type)):
        return False
    if isinstance(expression, Expr.Apply) and expression.function_name in ("basename", "glob"):
        return False
    children = (child for child in expression.children if isinstance(child, Expr.Base))
    return is_source(expression) or any(can_embed_path(child, is_source) for child in children)


def can_return_reference(task: Tree.Task, output: Tree.Decl, referring_inputs: Set[str]) -> bool:
    """Return whether output can name a call's file, other than as a path of task's own call.

    referring_inputs are the names of the inputs whose values can name an output of another call.
    """
    declarations = {each.name: each for each in (*(task.inputs or ()), *task.postinputs, *task.outputs)}

    @cache
    def is_referring(name: str) -> bool:
        expression = declarations[name].expr if name in declarations else None
        return name in referring_inputs or (expression is not None and can_embed_path(expression, is_source))

    def is_source(part: Expr.Base) -> bool:
        if isinstance(part, Expr.Apply):  # A command can print the path of any input.
            return part.function_name.startswith(("write_", "read_") if referring_inputs else "write_")
        return isinstance(part, Expr.Ident) and is_referring(part.name)

    return (has_text(output.type) or has_paths(output.type)) and is_referring(output.name)
