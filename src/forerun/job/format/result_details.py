"""The part of a reusable result that has no fixed size. It stays encoded: as objects, a night takes gigabytes."""

from msgspec import Struct, msgpack

from forerun.outputs import Output


class ResultDetails(Struct, array_like=True, omit_defaults=True, gc=False):
    """The fields after output are those in which the CommandRecords of one step differ."""

    output: Output | None  # None for a short one.
    duration_s: float = 0
    cpu_s: float = 0
    peak_memory_mb: float = 0
    logs_index: int = 0
    started_at: float = 0  # Only release 2a12099 used this.
    source_digests: tuple[bytes, ...] = ()


encode_details = msgpack.Encoder().encode
decode_details = msgpack.Decoder(ResultDetails).decode
