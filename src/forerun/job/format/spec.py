"""What a worker needs to execute a task. Schedulers forward these as opaque MessagePack bytes."""

from collections.abc import Callable, Iterable, Sequence

from msgspec import Struct, msgpack, structs

from forerun.formats import StoredFormat
from forerun.images.summary import ImageSummary
from forerun.normalize.names import DIRECTORY_ORDER
from forerun.resources import Resources

# Raise this with any change to what a command can observe in its sandbox, or to the bytes that a filter writes. Results
# of another version are not reused.
SANDBOX_VERSION = 5

SOURCE_PIN_PREFIX = "source "


class SyntheticSpec(Struct, array_like=True, tag=0, gc=False):
    """A task whose output is a hash of its id and its inputs."""

    id: str
    audit_delay_ms: float = 0
    corrupt_attempts: int = 0
    sleep_ms: float = 0
    cpu_ms: float = 0
    output_bytes: int = 32
    as_file: bool = False  # A command consumes the output. Must stay last: the compiler patches the final byte.


class ExternalFile(Struct, array_like=True, frozen=True):
    """A file from outside the job, identified by its SHA-256.

    If name ends in "/", it is an empty directory, or a symbolic link to another directory of the same source.
    """

    name: str  # Relative path in the working directory.
    digest: bytes  # For a link, its relative target. Empty for a file of a Source, until a worker has read it.
    size: int
    executable: bool = False
    shared_path: str | None = None  # Workers copy it from this absolute path or URL; None if the stores hold it.

    @property
    def is_directory(self) -> bool:
        return self.name.endswith("/")

    @property
    def link_target(self) -> str | None:
        return self.digest.decode() if self.is_directory and self.digest else None

    @property
    def is_stored(self) -> bool:
        """Whether the stores hold a blob with this digest."""
        return self.shared_path is None and not self.is_directory


class ExternalDirectory(Struct, array_like=True, frozen=True):
    """A directory from outside the job, whose entries a stored DirectoryManifest lists."""

    name: str  # Relative path in the working directory.
    digest: bytes  # Of the manifest's blob.
    size: int  # Likewise.
    # Up to partition-graph 3: pairs of a rank in the manifest, and what to add from that rank on to get ranks among
    # all directories of the task.
    rank_offsets: tuple[tuple[int, int], ...] = ()

    @property
    def manifest_file(self) -> ExternalFile:
        return ExternalFile(self.name, self.digest, self.size)


class DeclaredFile(Struct, array_like=True, frozen=True):
    """An item of a task's "files" field, for the ledger. The command cannot see it."""

    name: str
    path: str  # As submitted.
    directory_digest: bytes | None = None  # Of a directory's listing. The digest of a file is in CommandSpec.files.


class Source(Struct, array_like=True, frozen=True):
    """An item of a task's "files" field that only workers read: an in-place file or directory, an object or a prefix.

    Its *digest* is that of the file, or of the directory's listing. See journal/sources.md.
    """

    name: str
    key: bytes  # Identifies the locations, sizes and versions of its files.
    versions: list[str]  # Of its regular files in CommandSpec.files. A directory with a manifest has them there.
    is_immutable: bool = False  # Its key determines its content.
    is_shared: bool = False  # The job names it more than once, so it has a pin.
    pin: bytes = b""  # A prefix of its digest. Set by a scheduler, after an execution has read other content.

    @property
    def pin_name(self) -> str:
        return SOURCE_PIN_PREFIX + self.key.hex()


class OutputRule(Struct, array_like=True, frozen=True):
    """An output that is optional or a pattern. A required, literal output is a str."""

    path: str
    is_pattern: bool = False
    is_optional: bool = False


def list_output_rules(outputs: Iterable[str | OutputRule]) -> list[OutputRule]:
    return [OutputRule(output) if isinstance(output, str) else output for output in outputs]


class CommandSpec(Struct, array_like=True, tag=1):
    """A bash script and the files that it reads and writes."""

    id: str
    audit_delay_ms: float
    corrupt_attempts: int
    command: str
    outputs: list[str | OutputRule]
    files: list[ExternalFile]
    timeout_s: float | None
    # Up to partition-graph 3: for each of files, the rank of its modification time, from 1; 0 for a directory. Empty
    # for fewer than two files. The files of directories count with their ranks times len(files) + 1.
    mtime_ranks: list[int] = []
    mounts: list[str] = []  # In addition to the job's.
    environment: dict[str, str] = {}  # Overrides the job's.
    image: ExternalFile | None = None  # Overrides the job's.
    directories: list[ExternalDirectory] = []  # Those that are too large for files, sorted by name.
    declared_files: list[DeclaredFile] = []  # Sorted by name. Empty in partition-graph 2.
    real_mtimes: tuple[int, tuple[tuple[str, int], ...]] = (0, ())  # Unused since partition-graph 3.
    mtimes_ns: dict[str, int] = {}  # By name, of files and of the declared directories that hold them.
    mtime_order: bytes = b""  # A digest of the order of those times and of the ones in directories.
    directory_contents: list[bytes] = []  # For each of directories, a digest of its entries without their times.
    inverts_entrypoint: bool = False  # The task's `entrypoint` is the opposite of the job's.
    network: bool = False  # The command has the host's network. Its task has NETWORK_FLAG.
    sources: list[Source] = []  # Sorted by name. Up to partition-graph 4, the client hashed in-place files.
    has_own_filters: bool = False  # The task has `normalize`, so own_filters replaces the job's filters.
    own_filters: dict[str, int] = {}
    links: dict[str, str] = {}  # The target of each symbolic link, by its name in the working directory.
    resources: Resources = ()  # For reuse and `debug`. Schedulers read them from the graph.
    # Append new fields here, each with a default that is false.

    def get_declared_path(self, name: str) -> str:
        return next(each.path for each in self.declared_files if each.name == name)

    def list_declared_files(self, source_digests: Sequence[bytes] = ()) -> list[tuple[str, str, bytes]]:
        """Return the name, the path as submitted and the digest of each of declared_files.

        source_digests is as in CommandRecord. Without it, the digest of a source is empty.
        """
        digests = {file.name: file.digest for file in self.files}
        for source, digest in zip(self.sources, source_digests or [b""] * len(self.sources), strict=True):
            digests[source.name] = digest
        return [(each.name, each.path, each.directory_digest or digests[each.name]) for each in self.declared_files]


def encode_leading_fields(spec: CommandSpec) -> bytes:
    """Return the part of encode_command's result between the array's header and files."""
    return msgpack.encode((1, spec.id, spec.audit_delay_ms, spec.corrupt_attempts, spec.command, spec.outputs))[1:]


def encode_command(spec: CommandSpec) -> bytes:
    """Encode spec without its unused trailing fields, so that a new field changes no job's content digest.

    Up to partition-graph 3, a command had 7 or 14 fields.
    """
    fields = structs.astuple(spec)
    has_optional_fields = spec.declared_files or spec.mtime_ranks or spec.mounts or spec.environment or spec.image
    field_count = 14 if has_optional_fields else 7
    if any(fields[14:]):
        field_count = next(count for count in range(len(fields), 14, -1) if fields[count - 1])
    return msgpack.encode((1, *fields[:field_count]))


TaskSpec = SyntheticSpec | CommandSpec
decode_spec: Callable[[bytes | memoryview], TaskSpec] = msgpack.Decoder(TaskSpec).decode


class SourceTask(Struct, array_like=True, frozen=True):
    """A task without inputs, apart from its job."""

    spec: bytes  # An encoded TaskSpec.
    cpus: int
    memory_mb: int


class JobSettings(Struct, frozen=True):
    """Header fields that apply to every execution of a job."""

    audit_failure_rate: float = 0
    seed: int = 0
    mounts: list[str] = []  # Absolute paths that commands may read.
    environment: dict[str, str] = {}
    confined: bool = True  # False only in a job of an earlier release. Its commands no longer run.
    task_mounts: list[str] = []  # The mounts of single tasks, sorted, without those in mounts.
    image: ExternalFile | None = None  # The stored archive of the commands' root directory.
    entrypoint: bool = False  # The script is passed through the image's entry point.
    image_summaries: dict[bytes, ImageSummary] = {}  # By the digest of each archive, the tasks' too.
    variables_file: ExternalFile | None = None  # The tasks' own `environment`, in VARIABLES_FORMAT, if any has one.
    filters: dict[str, int] = {}  # The version of each filter that `normalize` selects.
    limits: Resources = ()

    @property
    def image_summary(self) -> ImageSummary | None:
        return self.image_summaries.get(self.image.digest) if self.image else None


VARIABLES_FORMAT = StoredFormat("task-variables", 1, dict[str, str])  # A name by each value.


def encode_settings(settings: JobSettings) -> bytes:
    """Encode settings without its empty optional fields: a job's content digest covers these bytes."""
    fields = structs.asdict(settings) | {"environment": dict(sorted(settings.environment.items()))}
    optional_names = ("task_mounts", "image", "entrypoint", "image_summaries", "variables_file", "filters", "limits")
    used_fields = {name: value for name, value in fields.items() if value or name not in optional_names}
    return msgpack.encode(used_fields)


def decode_settings(data: bytes) -> JobSettings:
    return msgpack.decode(data, type=JobSettings)


def get_task_settings(settings: JobSettings, spec: CommandSpec) -> JobSettings:
    """Return settings with the mounts, environment, image and filters that apply to the task."""
    if spec.network:  # Another task may download the index or the checksum of a file that this one downloads.
        filters = {name: version for name, version in settings.filters.items() if name == DIRECTORY_ORDER}
        settings = structs.replace(settings, filters=filters)
    if not (spec.mounts or spec.environment or spec.image or spec.inverts_entrypoint or spec.has_own_filters):
        return settings
    return structs.replace(
        settings,
        mounts=list(dict.fromkeys(settings.mounts + spec.mounts)),
        environment=settings.environment | spec.environment,
        image=spec.image or settings.image,
        entrypoint=settings.entrypoint != spec.inverts_entrypoint,
        filters=spec.own_filters if spec.has_own_filters else settings.filters,
    )
