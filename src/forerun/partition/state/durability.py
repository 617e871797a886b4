"""Where an output's blobs are, apart from workers. OutputTable holds one state for each output.

| From                   | To           | Method            | When                                            |
| VOLATILE               | PRESUMED     | mark_presumed     | It is copied, reused, or retained by 2a12099    |
| VOLATILE, PRESUMED     | CHECKPOINTED | mark_checkpointed | A store lists its checkpoint                    |
| Any                    | DURABLE      | mark_durable      | A log entry lists it                            |
| Any                    | VOLATILE     | mark_lost         | That copy is unreadable, evicted or dropped     |
| Any                    | VOLATILE     | discard_outputs   | It is superseded, or its consumers have committed |
"""

from enum import Enum, IntEnum, auto


class Durability(IntEnum):
    VOLATILE = 0
    PRESUMED = 1  # The stores probably have it, but are free to delete it.
    CHECKPOINTED = 2  # One store has it, and may evict it.
    DURABLE = 3  # A majority of stores keeps it.


class Need(Enum):
    """How urgently a worker needs the space of a copy."""

    SURPLUS = auto()  # Two other copies must remain.
    SPACE = auto()  # One other copy must remain.
    LAST = auto()  # The last copy may go if the attempt's other execution will supply one.
