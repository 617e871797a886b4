"""What a task's runtime section asks for."""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache
from typing import Any, NamedTuple, TypeVar

from WDL import Error
from WDL._util import parse_byte_size

from forerun.errors import InvalidInputError
from forerun.normalize.names import AUTO, FILTER_VERSIONS, resolve_filters

T = TypeVar("T")

ANY_VALUE = "*"
IMAGE_KEYS = {"docker", "container"}
UNSUPPORTED_KEYS = ("fpga", "inlineDockerfile")
# Other keys are never evaluated, so a `disks` that depends on the size of an input delays no call.
USED_KEYS = {
    "cpu",
    "memory",
    "gpu",
    "gpuCount",
    "returnCodes",
    "return_codes",
    "normalize",
    *IMAGE_KEYS,
    *UNSUPPORTED_KEYS,
}

_parse_size = lru_cache(parse_byte_size)


class Runtime(NamedTuple):
    cpus: int
    memory_bytes: int | None
    image: str | None
    return_codes: list[int] | None  # None accepts all.
    gpu_count: int
    normalize: list[str] | None


def parse_runtime(all_values: Mapping[str, Any]) -> Runtime:
    """all_values are JSON data."""
    values = {key: value for key, value in all_values.items() if value is not None}
    for key in UNSUPPORTED_KEYS:
        if values.get(key, False) not in (False, "0"):
            raise Error.RuntimeError(f"the runtime key {key!r} is not supported; found {values[key]!r}")

    def convert_value(key: str, convert: Callable[[Any], T], description: str, default: T) -> T:
        try:
            return convert(values[key]) if key in values else default
        except (ValueError, TypeError, OverflowError):
            raise Error.RuntimeError(f"the runtime key {key!r} must be {description}; found {values[key]!r}") from None

    codes_key = "return_codes" if "return_codes" in values else "returnCodes"
    image = next(iter(_list_items(values.get("container", values.get("docker", ANY_VALUE)))), ANY_VALUE)
    return Runtime(
        convert_value("cpu", lambda value: max(math.ceil(float(value)), 1), "a number", 1),
        convert_value("memory", lambda value: _parse_size(str(value)), "a size", None),
        None if image == ANY_VALUE else str(image),
        convert_value(codes_key, _parse_return_codes, 'integers or "*"', _parse_return_codes(0)),
        convert_value("gpuCount", int, "an integer", 0) or convert_value("gpu", [False, True].index, "a Boolean", 0),
        convert_value("normalize", _parse_filter_names, f"names among {[AUTO, *FILTER_VERSIONS]}", None),
    )


def parse_filter_option(names: str | Sequence[str]) -> list[str]:
    try:
        return _parse_filter_names(names if isinstance(names, str) else list(names))
    except ValueError as error:
        raise InvalidInputError(str(error)) from None


def _parse_filter_names(value: Any) -> list[str]:
    resolve_filters(names := list(map(str, _list_items(value))))
    return names


def _parse_return_codes(value: Any) -> list[int] | None:
    return None if value == ANY_VALUE else list(map(int, _list_items(value))) or [0]


def _list_items(value: Any) -> list[Any]:
    return value if isinstance(value, list) else [value]
