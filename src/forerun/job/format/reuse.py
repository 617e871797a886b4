"""The earlier results that a partition may take over. The client writes one plan per partition at submission.

A *candidate* is a verified result of a task that was identical in everything but, perhaps, the content of its inputs.
A plan refers to no blob but logs, which the job's manifest lists too, so the earlier jobs can be deleted.
"""

import numpy as np
from msgspec import Struct

from forerun.formats import StoredFormat
from forerun.job.format.codec import Column
from forerun.outputs import DIGEST_BYTES, Output
from forerun.sink.records import CommandRecord

UNNEEDED_FLAG = 1  # No consumer of the task can come to run, so nothing needs the bytes of its result.
# Up to version 5, the flag 2 had another meaning.
VERIFIED_INPUTS_FLAG = 4  # The task is matched only on verified inputs, so that its descendants are matched in bulk.

DIGEST_TYPE = np.dtype((np.void, DIGEST_BYTES))
SHORT_OUTPUT_TYPE = DIGEST_TYPE  # Synthetic outputs of the default size are kept without an object each.


class ReusePlan(Struct):
    """A *row* is one candidate. Rows are sorted by vertex, and then by preference."""

    is_urgent: bool  # False if only other partitions have tasks that run. Those are matched first.
    flags: bytes  # By vertex, remote inputs included.
    row_counts: Column  # By own vertex.
    input_digests: memoryview  # DIGEST_BYTES per row.
    digests: memoryview
    has_short_output: memoryview  # One byte per row.
    short_outputs: memoryview  # Of those rows.
    other_outputs: dict[int, Output]  # By row. They override the details. Of a row with none, only the digest is known.
    attempts: Column  # In the job that executed the result.
    origins: Column  # Indices into job_ids.
    workers: Column  # Indices into sites.
    auditors: Column
    job_ids: list[str]
    sites: list[tuple[str, str]]  # (worker name, failure domain)
    commands: dict[int, CommandRecord] = {}  # By row. Only version 1 has them, in place of the next fields.
    detail_sizes: Column | None = None  # 0 for a row without details.
    details: memoryview = memoryview(b"")  # Encoded ResultDetails.
    templates: list[CommandRecord | None] = []  # Without the fields of ResultDetails, and without logs_digest.
    template_indices: Column | None = None
    logs_digests: list[bytes] = []
    logs_digest_indices: Column | None = None
    # By tree: the values of TreeId.reuse_digest on which every candidate is valid. Any other pin voids the plan.
    reuse_digests: dict[str, list[bytes]] = {}
    mount_fingerprints: dict[str, bytes] = {}  # Up to version 5, instead of reuse_digests.
    # By vertex: the digest that each of its sources must have, by index. Workers hash those again. Since version 6.
    source_digests: dict[int, dict[int, bytes]] = {}


REUSE_PLAN_FORMAT = StoredFormat("reuse-plan", 6, ReusePlan, oldest_version=1)
