"""Turns the files that a command left into an output. The command's process tree must be gone."""

import os
import stat
from dataclasses import replace
from hashlib import sha256
from pathlib import Path

from forerun.blobs.files import hash_file
from forerun.blocking import raise_if_cancelled
from forerun.outputs import OutputFile, create_directory_entry
from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.command.files import copy_content
from forerun.worker.command.output_listing import build_output_error
from forerun.worker.command.task_files import Node
from forerun.worker.synthetic.outputs import CORRUPTION_BYTES, corrupt_output

_INJECTED_FILE_NAME = "injected-corruption"


def collect_outputs(
    directory: ExecutionDirectory, entries: dict[str, Node], corruption: bytes | None, max_inline_bytes: int
) -> list[OutputFile]:
    """Describe entries, which are in path order. Blocks.

    The content of each file that is not inline is left at directory.get_output_path, as the only link to its inode.
    """
    file_paths = [path for path, node in entries.items() if not node.is_directory]
    for path in file_paths:
        if entries[path].is_exclusive:
            os.chmod(entries[path].host_path, 0o600)
        elif not os.access(entries[path].host_path, os.R_OK):
            raise build_output_error(path, "is not readable")
    if corruption is None:
        return _describe_entries(directory, entries, max_inline_bytes)
    if file_paths:
        corrupt_node = _corrupt_file(entries[file_paths[0]], directory.root / "corrupt", corruption)
        return _describe_entries(directory, entries | {file_paths[0]: corrupt_node}, max_inline_bytes)
    injected_file = OutputFile(_INJECTED_FILE_NAME, sha256(corruption).digest(), len(corruption), data=corruption)
    return sorted([injected_file, *_describe_entries(directory, entries, max_inline_bytes)], key=lambda file: file.path)


def _describe_entries(
    directory: ExecutionDirectory, entries: dict[str, Node], max_inline_bytes: int
) -> list[OutputFile]:
    files = []
    inline_bytes = 0
    blobs: dict[str, tuple[bytes, int]] = {}  # Digest and size by host path, which several links may share.
    for path, node in entries.items():
        raise_if_cancelled()
        is_executable = bool(node.mode & stat.S_IXUSR)
        if node.is_directory:
            files.append(create_directory_entry(path.removesuffix("/")))
        elif inline_bytes + node.size <= max_inline_bytes:
            data = Path(node.host_path).read_bytes()
            inline_bytes += len(data)
            files.append(OutputFile(path, sha256(data).digest(), len(data), is_executable, data))
        else:
            if node.host_path not in blobs:
                blob_path = _detach_file(node, directory.root / "copy")
                digest, _ = blobs[node.host_path] = hash_file(blob_path)
                blob_path.replace(directory.get_output_path(digest))
            files.append(OutputFile(path, *blobs[node.host_path], is_executable))
    return files


def _detach_file(node: Node, copy_path: Path) -> Path:
    """Return a path with the content of node and an inode that no other link can change."""
    if node.is_exclusive:
        return Path(node.host_path)
    with open(copy_path, "xb") as copy:
        copy_content(node.host_path, copy.fileno())
    return copy_path


def _corrupt_file(node: Node, copy_path: Path, corruption: bytes) -> Node:
    path = _detach_file(node, copy_path)
    with open(path, "r+b") as file:
        start = file.read(CORRUPTION_BYTES).ljust(CORRUPTION_BYTES, b"\0")
        file.seek(0)
        file.write(corrupt_output(start, corruption))
    return replace(node, host_path=str(path), size=max(node.size, CORRUPTION_BYTES), is_exclusive=True)
