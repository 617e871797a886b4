"""What a partition reads of its tasks' sources. A shared one is pinned like a large mounted file."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from forerun.job.format.spec import CommandSpec, Source, decode_spec, encode_command
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.specs import SpecTable
from forerun.partition.tools.pins import JobPins
from forerun.tools.names import VERSION_BYTES


class SourceSpecs:
    def __init__(self, specs: SpecTable) -> None:
        self._specs = specs
        self._hashed_indices: dict[int, Collection[int]] = {}  # By vertex, for its execution with the role HASH.

    def list_sources(self, vertex: int) -> list[Source]:
        return _decode_command(self._specs, vertex).sources

    def map_versions(self, vertex: int, digests: Sequence[bytes]) -> dict[str, bytes]:
        """Return the versions of the shared sources, by the name of their pin, given CommandRecord.source_digests."""
        pairs = zip(self.list_sources(vertex), digests, strict=False) if digests else ()
        return {source.pin_name: digest[:VERSION_BYTES] for source, digest in pairs if source.is_shared}

    def describe_pin(self, vertex: int, pin_name: str) -> str:
        spec = _decode_command(self._specs, vertex)
        name = next(source.name for source in spec.sources if source.pin_name == pin_name)
        return f"source {spec.get_declared_path(name)!r}"

    def read_pinned_spec(self, vertex: int, pins: JobPins) -> bytes:
        """Return a spec with which a worker refuses other content before the command starts."""
        spec = _decode_command(self._specs, vertex)
        sources = [replace(source, pin=pins.files.get(source.pin_name, b"")) for source in spec.sources]
        return encode_command(replace(spec, sources=sources))

    def set_hashed_indices(self, vertex: int, indices: Collection[int]) -> None:
        self._hashed_indices[vertex] = indices

    def read_hashed_spec(self, vertex: int) -> bytes:
        spec = _decode_command(self._specs, vertex)
        return encode_command(replace(spec, sources=[spec.sources[index] for index in self._hashed_indices[vertex]]))


def describe_differing_sources(specs: SpecTable, attempt: Attempt) -> str:
    """Name a source from which the two executions of attempt read other bytes, if there is one."""
    if attempt.source_digests == attempt.audit_source_digests:
        return ""
    spec = _decode_command(specs, attempt.vertex)
    rows = zip(spec.sources, attempt.source_digests, attempt.audit_source_digests, strict=False)
    return " ".join(
        f"The two read different bytes from {spec.get_declared_path(source.name)!r}, with the digests {first.hex()} "
        f"and {second.hex()}. Check the storage that holds it, and that no program writes to it."
        for source, first, second in rows
        if first != second
    )


def _decode_command(specs: SpecTable, vertex: int) -> CommandSpec:
    spec = decode_spec(specs.read_spec(vertex))
    assert isinstance(spec, CommandSpec)
    return spec
