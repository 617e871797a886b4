"""Pins which Python modules the tasks of a step find. See journal/bugs/tools-job-mixes-two-versions.md.

Python lists each directory of its search path, so no system call shows a module that it seeks in vain. A step's first
verdict therefore pins the *reference*: the names in each such directory. Against it, an execution *claims* the modules
that it has used, and the absence of those that it lacks. Hosts may differ in the modules that the step does not use.
"""

import os
import zlib
from collections.abc import Callable, Iterable, Mapping
from urllib.parse import quote

from forerun.tools.names import ABSENT, MODULE_NAME, SEARCH_DIRECTORY, VERSION_BYTES, name_host_tool, split_host_tool


def get_module_name(entry: str) -> str:
    return entry.partition(".")[0]


def encode_module_names(module_names: Iterable[str]) -> bytes:
    """Return the version of a search directory, in whole multiples of VERSION_BYTES."""
    data = zlib.compress(os.fsencode("/".join(sorted(set(module_names) - {""}))))
    return data + bytes(-len(data) % VERSION_BYTES)


def decode_module_names(version: bytes) -> set[str]:
    """The version of a lost pin has none."""
    try:
        return set(os.fsdecode(zlib.decompress(version)).split("/")) - {""}
    except zlib.error:
        return set()


def is_claim(tool: str) -> bool:
    return tool.startswith(MODULE_NAME) and "\0" in tool


def list_references(versions: Mapping[str, bytes], step: str) -> dict[str, bytes]:
    """Return an execution's search directories, by the tools under which the step pins their references."""
    return {_add_step(tool, step): each for tool, each in versions.items() if tool.startswith(SEARCH_DIRECTORY)}


def merge_references(first: Mapping[str, bytes], second: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return those that both executions of an attempt have, each with the names that either has."""
    return {
        tool: version
        if version == second[tool]
        else encode_module_names(decode_module_names(version) | decode_module_names(second[tool]))
        for tool, version in first.items()
        if tool in second
    }


def add_claims(
    versions: Mapping[str, bytes], step: str, get_pin: Callable[[str], bytes | None]
) -> tuple[dict[str, bytes], list[str]]:
    """Return versions with claims in place of the search directories, as far as their references are pinned.

    Also return the claims of modules that a reference lacks. Their pins must be ABSENT.
    """
    result = {tool: version for tool, version in versions.items() if not tool.startswith(SEARCH_DIRECTORY)}
    new_modules = []
    for tool in versions.keys() - result.keys():
        if (reference := get_pin(_add_step(tool, step))) is None:
            continue
        directory, found_names = split_host_tool(tool)[1], decode_module_names(versions[tool])
        for name in found_names | (reference_names := decode_module_names(reference)):
            module = name_host_tool(MODULE_NAME, f"{directory}/{name}")
            if name not in found_names or versions.get(module):
                result[claim := _add_step(module, step)] = versions[module] if name in found_names else ABSENT
                new_modules += [claim] if name not in reference_names else []
    return result, new_modules


def _add_step(tool: str, step: str) -> str:
    return f"{tool}\0{quote(f' of step {step}')}"
