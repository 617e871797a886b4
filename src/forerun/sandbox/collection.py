"""Turns the files that a command left into an output, in its supervisor. The command's processes must be gone."""

import os
import stat
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256

from forerun.sandbox.output_listing import Node, OutputError, OutputLister
from forerun.sandbox.protocol import ROOT_NAME, CollectedFile, Launch, ProcessResult
from forerun.sandbox.staged_files import StagedFiles
from forerun.sandbox.trees import hash_file, write_file

_EMPTY_DIGEST = sha256().digest()  # This also initializes OpenSSL, before the forks.


class OutputCollector:
    """Reads files by the paths that the command saw, and moves them by their *host paths*.

    Those are relative to scratch_fd, the parent of the execution's directory.
    """

    def __init__(self, launch: Launch, scratch_fd: int, check_cancellation: Callable[[], None]) -> None:
        """Create this after the files are staged, and before the sandbox is entered."""
        self._name = os.path.basename(launch.directory)
        self._scratch_fd = scratch_fd
        self._launch = launch
        self._staged_files = StagedFiles(launch, scratch_fd, check_cancellation)
        self._check_cancellation = check_cancellation

    def collect_outputs(self, result: ProcessResult) -> ProcessResult:
        try:
            nodes = OutputLister(self._launch, self._staged_files.is_unchanged, self._check_cancellation).list_outputs()
            return result._replace(files=tuple(self._describe_nodes(nodes)))
        except OutputError as error:
            if not os.access(f"{self._name}/{ROOT_NAME}", os.F_OK, dir_fd=self._scratch_fd):
                return result._replace(outcome="io-error", detail="another program has deleted the command's directory")
            return result._replace(outcome="invalid-outputs", detail=str(error))
        except OSError as error:
            return result._replace(outcome="io-error", detail=str(error))

    def _get_host_path(self, path: str) -> str:
        return f"{self._name}/{ROOT_NAME}{path}"

    def _describe_nodes(self, nodes: dict[str, Node]) -> list[CollectedFile]:
        files: list[CollectedFile] = []
        remaining_bytes = self._launch.inline_bytes
        digests: dict[str, bytes] = {}  # By real path, which several links may share.
        for name, (path, status) in nodes.items():
            is_executable = bool(status.st_mode & stat.S_IXUSR)
            if stat.S_ISDIR(status.st_mode):
                files.append((name, _EMPTY_DIGEST, 0, False, b""))
                continue
            if not status.st_mode & stat.S_IRUSR:
                os.chmod(path, 0o644)
            if status.st_size <= remaining_bytes:
                with open(path, "rb", buffering=0) as file:
                    data = file.readall()
                remaining_bytes -= len(data)
                files.append((name, sha256(data).digest(), len(data), is_executable, data))
            else:
                digests[path] = digests.get(path) or hash_file(path, self._check_cancellation)
                files.append((name, digests[path], status.st_size, is_executable, None))
        for digest, path in {digest: path for path, digest in digests.items()}.items():
            self._move_file(path, f"{self._name}/{digest.hex()}")
        return files

    def _move_file(self, path: str, destination: str) -> None:
        """Leave the content of path at the host path destination, as the only link to its inode."""
        fd = self._scratch_fd
        if os.stat(path).st_nlink == 1:
            with suppress(OSError):  # The file may lie in a lower layer, or in /dev/shm.
                return os.rename(self._get_host_path(path), destination, src_dir_fd=fd, dst_dir_fd=fd)
        write_file(destination, path, self._check_cancellation, fd)
