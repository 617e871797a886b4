"""conda-forge builds Python against glibc 2.17, so it lacks the wrappers and constants of later system calls."""

import ast
import re
from pathlib import Path

import forerun

# The difference between dir() of the standard library's system modules in Debian's and in conda-forge's Python 3.11.
MISSING_NAME = re.compile(
    r"memfd_create|copy_file_range|pidfd_open|pidfd_send_signal|P_PIDFD|(MFD|RWF|F_SEAL)_\w+|F_(ADD|GET)_SEALS"
    r"|MADV_FREE|EPOLLEXCLUSIVE|IPPROTO_MPTCP|IPV6_(DONTFRAG|(RECV)?PATHMTU)|SO_INCOMING_CPU|TCP_NOTSENT_LOWAT"
)


def find_missing_names(source):
    nodes = [node for node in ast.walk(ast.parse(source)) if isinstance(node, ast.Attribute | ast.alias)]
    names = {node.attr if isinstance(node, ast.Attribute) else node.name for node in nodes}
    return set(filter(MISSING_NAME.fullmatch, names))


def test_attributes_and_imports_are_found():
    source = "from os import pidfd_open\nos.memfd_create(os.RWF_NOWAIT, os.O_DIRECT)  # os.copy_file_range"
    assert find_missing_names(source) == {"pidfd_open", "memfd_create", "RWF_NOWAIT"}


def test_source_uses_no_name_that_conda_forge_python_lacks():
    paths = Path(forerun.__file__).parent.rglob("*.py")
    assert {path: names for path in paths if (names := find_missing_names(path.read_bytes()))} == {}
