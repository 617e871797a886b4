"""What a task's runtime section asks for."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from WDL import Error, Type, Value
from WDL._util import parse_byte_size

IMAGE_KEYS = {"docker", "container"}
UNSUPPORTED_KEYS = ("gpu", "gpuCount", "fpga", "inlineDockerfile")
# Other keys are never evaluated, so a `disks` that depends on the size of an input costs no further job.
USED_KEYS = {"cpu", "memory", "returnCodes", "return_codes", *IMAGE_KEYS, *UNSUPPORTED_KEYS}


class Runtime(NamedTuple):
    cpus: int
    memory_bytes: int | None
    image: str | None
    return_codes: list[int] | None  # None accepts all.


def parse_runtime(all_values: Mapping[str, Value.Base]) -> Runtime:
    values = {key: value for key, value in all_values.items() if not isinstance(value, Value.Null)}
    for key in UNSUPPORTED_KEYS:
        if key in values and values[key].value not in (False, "0"):
            raise Error.RuntimeError(f"the runtime key {key!r} is not supported; found {values[key]}")
    cpus = math.ceil(values["cpu"].coerce(Type.Float()).value) if "cpu" in values else 1
    try:
        memory_bytes = parse_byte_size(values["memory"].coerce(Type.String()).value) if "memory" in values else None
    except ValueError:
        raise Error.RuntimeError(f"the runtime key 'memory' must be a size; found {values['memory']}") from None
    images = _list_items(values.get("container", values.get("docker")))
    codes = _list_items(values.get("return_codes", values.get("returnCodes"))) or [0]
    if codes != ["*"] and not all(isinstance(code, int) for code in codes):
        raise Error.RuntimeError(f"the runtime key 'returnCodes' must be integers or \"*\"; found {codes}")
    return_codes = None if codes == ["*"] else list(map(int, codes))
    return Runtime(max(cpus, 1), memory_bytes, str(images[0]) if images else None, return_codes)


def _list_items(value: Value.Base | None) -> list[int | str]:
    return [] if value is None else value.json if isinstance(value, Value.Array) else [value.json]
