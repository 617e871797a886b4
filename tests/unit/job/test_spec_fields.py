"""CommandSpec can take further fields."""

import numpy as np
import pytest
from msgspec import defstruct, msgpack

from forerun.job.arrays import RaggedArray
from forerun.job.compile.splicing import SpecSplicer
from forerun.job.format.spec import CommandSpec, encode_command

REQUIRED_FIELDS = "call", 0.0, 0, "true", ["out"], [], None
ExtendedSpec = defstruct(
    "ExtendedSpec", [(f"added_{index}", int, 0) for index in range(20)], bases=(CommandSpec,), tag=1
)


@pytest.mark.parametrize(
    "fields", [{}, {"mounts": ["/reference"]}, {"mtime_order": b"1"}, {"inverts_entrypoint": True}]
)
def test_unused_new_fields_do_not_change_the_encoding(fields):
    encoded = encode_command(ExtendedSpec(*REQUIRED_FIELDS, **fields))

    assert encoded == encode_command(CommandSpec(*REQUIRED_FIELDS, **fields))
    assert msgpack.decode(encoded, type=CommandSpec) == CommandSpec(*REQUIRED_FIELDS, **fields)


def test_used_new_field_survives_splicing():
    values = np.frombuffer(encode_command(CommandSpec(*REQUIRED_FIELDS)), np.uint8)
    splicer = SpecSplicer(RaggedArray(np.array([len(values)]), values), [[0]])
    spec = ExtendedSpec(*REQUIRED_FIELDS, added_19=7)

    spliced = splicer.join_specs([splicer.encode_fields(0, spec)])

    assert msgpack.decode(spliced.get_row(0).data, type=ExtendedSpec) == spec
