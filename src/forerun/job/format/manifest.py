"""The root blob of a submission. An open job has one for its first submission, and one for each append."""

from msgspec import Struct

from forerun.formats import StoredFormat

OPEN_GROUP_BIT = 0x8000


class JobManifest(Struct, frozen=True):
    """Names every other blob of a submission by its SHA-256."""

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
    # The rest is set only in an open job. There, group_count and step_names cover the earlier submissions too.
    index_digest: bytes = b""  # A SubmissionIndex.
    first_partition: int = 0
    input_time: float = 0  # Replaces JobRecord.input_time for the tasks of an append.
    shared_groups: bytes = b""  # As in JobRecord.
    open_groups: dict[str, int] = {}  # Those that this submission declares, each with its index in shared_groups.
    complete_groups: list[str] = []  # Those that it declares complete, or completes with tasks.

    @property
    def task_count(self) -> int:
        """Includes the tasks of earlier submissions."""
        return self.partition_starts[-1]

    @property
    def partitions(self) -> range:
        return range(self.first_partition, self.first_partition + self.partition_count)

    @property
    def is_open(self) -> bool:
        """Whether the job was submitted as an open one."""
        return bool(self.index_digest)

    @property
    def partition_count(self) -> int:
        return len(self.graph_digests)

    def list_blob_digests(self) -> list[bytes]:
        digests = self.graph_digests + self.names_digests + self.file_digests + self.reuse_digests
        digests += [self.group_names_digest, self.source_urls_digest, self.index_digest]
        return list(dict.fromkeys(filter(None, digests)))


class AppendList(Struct, frozen=True, omit_defaults=True):
    """Consecutive appends of a job. The first three fields continue those of the parts."""

    manifest_digests: list[bytes]
    first_partitions: list[int]  # Of each manifest.
    partition_starts: list[int]  # As in JobManifest, of the whole job.
    part_digests: list[bytes] = []  # See sink/list_parts.py. Since version 2.


MANIFEST_FORMAT = StoredFormat("job-manifest", 4, JobManifest, oldest_version=1)
APPEND_LIST_FORMAT = StoredFormat("append-list", 2, AppendList, oldest_version=1)
SOURCE_URLS_FORMAT = StoredFormat("source-urls", 1, list[str])
