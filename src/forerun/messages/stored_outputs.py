"""The request with which a client gets at committed outputs that only workers hold."""

from msgspec import Struct


class StoreOutputs(Struct, tag=True):
    """Answered by None once the stores have every blob of these committed tasks that a worker could supply."""

    job_id: str
    partition: int
    tasks: list[int]  # Task indices.
