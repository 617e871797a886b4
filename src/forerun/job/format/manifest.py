"""The root blob of a compiled job."""

from msgspec import Struct

from forerun.formats import StoredFormat


class JobManifest(Struct, frozen=True):
    """Names every other blob of a compiled job by its SHA-256."""

    name: str
    content_digest: bytes  # Identifies the job's content, whatever its partition count.
    partition_starts: list[int]  # First task index of each partition, followed by the task count.
    graph_digests: list[bytes]  # One encoded PartitionGraph per partition.
    names_digests: list[bytes]  # One encoded PartitionNames per partition.
    file_digests: list[bytes]  # External files and directory manifests that are stored with the job.
    settings: bytes  # MessagePack encoding of JobSettings.
    level_count: int
    reuse_digests: list[bytes] = []  # One encoded ReusePlan per partition, if the job reuses results.
    group_count: int | None = None  # See GroupNumbers.
    step_names: list[str] = []  # Sorted. Not stored before version 3.
    group_names_digest: bytes = b""  # StoredNames with the whole job's groups and no task. Likewise.
    may_omit_inputs: bool = True  # False if no task has max_failed_inputs. Likewise.
    source_urls_digest: bytes = b""  # The job's objects and prefixes, in SOURCE_URLS_FORMAT, if it names any.

    @property
    def task_count(self) -> int:
        return self.partition_starts[-1]

    @property
    def partition_count(self) -> int:
        return len(self.graph_digests)

    def list_blob_digests(self) -> list[bytes]:
        digests = self.graph_digests + self.names_digests + self.file_digests + self.reuse_digests
        return list(dict.fromkeys(filter(None, [*digests, self.group_names_digest, self.source_urls_digest])))


MANIFEST_FORMAT = StoredFormat("job-manifest", 3, JobManifest, oldest_version=1)
SOURCE_URLS_FORMAT = StoredFormat("source-urls", 1, list[str])
