"""Keeps the cluster's keys out of the external files of a sandbox, as scans keep them out of its trees."""

import os
from collections.abc import Collection

from forerun.blocking import raise_if_cancelled, run_blocking
from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.job.format.spec import DeclaredFile
from forerun.messages.worker import ErrorKind
from forerun.worker.cache.blob_files import BlobFiles
from forerun.worker.command.layout import StagedFile
from forerun.worker.request import ExecutionError
from forerun.worker.trees.keys import AUTHORITY_NAME, MAX_KEY_FILE_BYTES, has_private_key, is_cluster_key

_MAX_KNOWN_DIGEST_COUNT = 250_000


class KeyFilter:
    def __init__(self, blobs: BlobFiles, cluster_id: str) -> None:
        self._blobs = blobs
        self._cluster_id = cluster_id
        self._public_digests: set[bytes] = set()  # Of the blobs that hold no private key of any owner.

    async def remove_keys(self, files: list[StagedFile], declared_files: Collection[DeclaredFile]) -> list[StagedFile]:
        """Leave out the keys in directories, and raise ExecutionError for one of declared_files. Blobs must be held."""
        candidates = [
            file
            for file in files
            if file.digest not in self._public_digests
            and _is_small_blob(file)
            and not file.name.startswith(f"{INPUTS_DIRECTORY}/")
        ]
        if not (candidates and (names := await run_blocking(self._list_keys, candidates, files))):
            return files
        if declared := next((each for each in declared_files if each.name in names), None):
            reason = f"the file {declared.name!r} holds a key of the cluster, which no command may read"
            raise ExecutionError(ErrorKind.PERMANENT, f"{reason}; remove {declared.path!r} from `files`")
        return [file for file in files if file.name not in names]

    def _list_keys(self, candidates: list[StagedFile], files: list[StagedFile]) -> set[str]:
        if len(self._public_digests) > _MAX_KNOWN_DIGEST_COUNT:
            self._public_digests.clear()
        authorities = {
            os.path.dirname(file.name): self._read_file(file)
            for file in files
            if f"/{file.name}".endswith(f"/{AUTHORITY_NAME}") and _is_small_blob(file)
        }
        names = set()
        for file in candidates:
            if not has_private_key(content := self._read_file(file)):
                self._public_digests.add(file.digest)
            elif is_cluster_key(content, authorities.get(os.path.dirname(file.name), b""), self._cluster_id):
                names.add(file.name)
        return names

    def _read_file(self, file: StagedFile) -> bytes:
        raise_if_cancelled()
        return self._blobs.get_path(file.digest).read_bytes()


def _is_small_blob(file: StagedFile) -> bool:
    return file.data is None and 0 < file.size <= MAX_KEY_FILE_BYTES
