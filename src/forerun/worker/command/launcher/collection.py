"""Turns the files that a command left into an output, in its supervisor. The command's processes must be gone."""

import os
import stat
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256

from forerun.worker.command.launcher.output_listing import Node, OutputError, OutputLister
from forerun.worker.command.launcher.protocol import ROOT_NAME, CollectedFile, Launch, ProcessResult
from forerun.worker.command.launcher.trees import StagedVersion, get_staged_version, write_file

_EMPTY_DIGEST = sha256().digest()  # This also initializes OpenSSL, before the forks.
_HASH_CHUNK_BYTES = 64 << 10  # A larger buffer would cost each supervisor more page faults.


class OutputCollector:
    """Reads files by the paths that the command saw, and moves them by their *host paths*.

    Those are relative to scratch_fd, the parent of the execution's directory.
    """

    def __init__(
        self,
        launch: Launch,
        scratch_fd: int,
        staged_versions: dict[str, StagedVersion],
        check_cancellation: Callable[[], None],
    ) -> None:
        self._name = os.path.basename(launch.directory)
        self._scratch_fd = scratch_fd
        self._visible_root = "/" if launch.mounts else f"{launch.directory}/{ROOT_NAME}/"
        self._launch = launch
        self._staged_versions = staged_versions
        self._check_cancellation = check_cancellation

    def collect_outputs(self, result: ProcessResult) -> ProcessResult:
        try:
            nodes = OutputLister(self._launch, self._visible_root, self._is_staged).list_outputs()
            return result._replace(files=tuple(self._describe_nodes(nodes)))
        except OutputError as error:
            if self._read_version(f"{self._name}/{ROOT_NAME}") is None:
                return result._replace(outcome="io-error", detail="another program has deleted the command's directory")
            return result._replace(outcome="invalid-outputs", detail=str(error))
        except OSError as error:
            return result._replace(outcome="io-error", detail=str(error))

    def _get_host_path(self, path: str) -> str:
        return f"{self._name}/{ROOT_NAME}/{path.removeprefix(self._visible_root)}"

    def _read_version(self, host_path: str) -> StagedVersion | None:
        try:
            return get_staged_version(os.lstat(host_path, dir_fd=self._scratch_fd))
        except (FileNotFoundError, NotADirectoryError):
            return None

    def _is_staged(self, path: str) -> bool:
        """Return whether the command left the entry at path, in its working directory, as it was staged."""
        self._check_cancellation()
        if (version := self._read_version(self._get_host_path(path))) is None:
            return True  # Only a lower layer has it.
        if stat.S_ISDIR(version[2]) and (version[2] & stat.S_IRWXU != stat.S_IRWXU or os.listdir(path)):
            return False
        if (name := path.removeprefix(self._visible_root)) in self._staged_versions:
            return version == self._staged_versions[name]
        # An overlay copies a file up when it is opened for writing, even if nothing is written.
        lower_versions = (self._read_version(f"{layer}/{name}") for layer in self._launch.layers)
        return any(each and each[1:] == version[1:] for each in lower_versions)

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
                digests[path] = digests.get(path) or self._hash_file(path)
                files.append((name, digests[path], status.st_size, is_executable, None))
        for digest, path in {digest: path for path, digest in digests.items()}.items():
            self._move_file(path, f"{self._name}/{digest.hex()}")
        return files

    def _hash_file(self, path: str) -> bytes:
        hasher = sha256()
        with open(path, "rb", buffering=0) as file:
            while chunk := file.read(_HASH_CHUNK_BYTES):
                self._check_cancellation()
                hasher.update(chunk)
        return hasher.digest()

    def _move_file(self, path: str, destination: str) -> None:
        """Leave the content of path at the host path destination, as the only link to its inode."""
        fd = self._scratch_fd
        if os.stat(path).st_nlink == 1:
            with suppress(OSError):  # The file may lie in a lower layer, or in /dev/shm.
                return os.rename(self._get_host_path(path), destination, src_dir_fd=fd, dst_dir_fd=fd)
        write_file(destination, path, self._check_cancellation, fd)
