"""Runs a worker with bad memory: python -m tests.faults.faulty_worker FIELD worker OPTION...

In every message that the worker sends, one bit is flipped in each field named FIELD, after any digest was computed.
"""

import logging
import sys

from msgspec import Struct
from msgspec.structs import asdict, replace

from forerun.cli.main import main
from forerun.net.connection import Connection

logger = logging.getLogger(__name__)

FLIP_MESSAGE = "flipped a bit"


def flip_bit(value):
    match value:
        case bool():
            flipped = not value
        case int():
            flipped = value ^ 1
        case bytes() if value:
            flipped = bytes([value[0] ^ 1]) + value[1:]
        case str() if value:
            flipped = chr(ord(value[0]) ^ 1) + value[1:]
        case _:
            return value
    logger.info(FLIP_MESSAGE)
    return flipped


def flip_fields(value, field):
    """Return a copy of value in which each nested field of that name is flipped."""
    if isinstance(value, list):
        return [flip_fields(item, field) for item in value]
    if not isinstance(value, Struct):
        return value
    items = asdict(value).items()
    return replace(value, **{key: flip_bit(item) if key == field else flip_fields(item, field) for key, item in items})


if __name__ == "__main__":
    flipped_field, send_message = sys.argv.pop(1), Connection.send
    Connection.send = lambda connection, message: send_message(connection, flip_fields(message, flipped_field))
    main()
