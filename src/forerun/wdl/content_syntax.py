"""Extended regular expressions for the files that miniwdl's read functions parse as a given type."""

import re

from WDL import Type

_DIGITS = "[0-9]+(_[0-9]+)*"
# Without case and the surrounding whitespace.
CONTENT_SYNTAX = {
    "read_int": f"[-+]?{_DIGITS}",
    "read_float": rf"[-+]?(({_DIGITS}(\.({_DIGITS})?)?|\.{_DIGITS})(e[-+]?{_DIGITS})?|nan|inf|infinity)",
    "read_boolean": "true|false",
}

_SPACE = "[[:space:]]*"
_INTEGER = "-?(0|[1-9][0-9]*)"
_NUMBER = rf"{_INTEGER}(\.[0-9]+)?([eE][-+]?[0-9]+)?|NaN|-?Infinity"
_STRING = r'"([^"\[:cntrl:]]|\\["\/bfnrt]|\\u[0-9a-fA-F]{4})*"'
_SCALAR = f"{_STRING}|{_NUMBER}|true|false"


def describe_field(value_type: Type.Base) -> str | None:
    """Return the syntax of a text that becomes a value_type, or None if it has none or names a file."""
    if isinstance(value_type, Type.Int | Type.Float):
        syntax = CONTENT_SYNTAX["read_int" if isinstance(value_type, Type.Int) else "read_float"]
        return " *(" + re.sub("[a-z]", lambda match: f"[{match[0]}{match[0].upper()}]", syntax) + ") *"
    return ".*" if isinstance(value_type, Type.String) else None


def describe_json(value_type: Type.Base) -> str | None:
    """Return the syntax of a JSON file of value_type, or None if that has a struct, a pair or a path."""
    syntax = _describe_value(value_type, 0)
    return syntax and f"{_SPACE}({syntax}){_SPACE}"


def _describe_value(value_type: Type.Base, map_depth: int) -> str | None:
    """map_depth counts the objects directly around it. The outermost omits null. Outside one, an item is an array."""
    is_text = isinstance(value_type, Type.String)
    choices = ["null"] * (value_type.optional or map_depth == 1 or (is_text and not map_depth))
    if isinstance(value_type, Type.Array) and (item := _describe_value(value_type.item_type, 0)):
        choices.append(_describe_list(r"\[", item, "]", value_type.nonempty))
        if not (map_depth or tuple(value_type.item_type.parameters)):
            choices.append(_SCALAR if isinstance(value_type.item_type, Type.String) else item)
    elif isinstance(value_type, Type.Map) and isinstance(value_type.item_type[0], Type.String):
        if not (item := _describe_value(value_type.item_type[1], map_depth + 1)):
            return None
        choices.append(_describe_list("[{]", f"{_STRING}{_SPACE}:{_SPACE}({item})", "[}]"))
    elif is_text:  # Any array becomes a String. Within a nested one, only tokens count.
        nested = f"[[{{]({_SCALAR}|null|[][{{}},:[:space:]])*[]}}]"
        choices += [_SCALAR, _describe_list(r"\[", f"{_SCALAR}|null|{nested}", "]")]
    elif isinstance(value_type, Type.Int | Type.Float):
        choices += [_INTEGER if isinstance(value_type, Type.Int) else _NUMBER, f'"{describe_field(value_type)}"']
    elif isinstance(value_type, Type.Boolean):
        choices.append("true|false")
    else:
        return None
    return "|".join(choices)


def _describe_list(opening: str, item: str, closing: str, is_nonempty: bool = False) -> str:
    item = f"({item}){_SPACE}"
    return f"{opening}{_SPACE}({item}(,{_SPACE}{item})*){'?' * (not is_nonempty)}{closing}"
