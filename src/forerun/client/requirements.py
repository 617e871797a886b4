"""What a job needs from its workers, checked where a cluster cannot gain others and the job would wait forever."""

import os
from dataclasses import dataclass
from typing import Self

from msgspec import msgpack

from forerun.cluster.options import ClusterSize
from forerun.errors import InvalidInputError
from forerun.job.compiler import CompiledJob
from forerun.job.spec import JobSettings


@dataclass(frozen=True)
class JobRequirements:
    has_commands: bool
    cpus: int  # Of the largest task, as is memory_mb.
    memory_mb: int
    mounts: list[str]

    @classmethod
    def compute(cls, job: CompiledJob) -> Self:
        mounts = msgpack.decode(job.manifest.settings, type=JobSettings).mounts if job.has_commands else []
        return cls(job.has_commands, job.max_cpus, job.max_memory_mb, mounts)

    def check_local_cluster(self, size: ClusterSize) -> None:
        """Raise InvalidInputError unless the workers of a cluster of this size on this machine can run every task."""
        if self.cpus > size.slots:
            raise InvalidInputError(f"a task has cpus={self.cpus}, but each local worker has slots={size.slots}")
        if self.memory_mb > size.memory_mb:
            raise InvalidInputError(
                f"a task has memory_mb={self.memory_mb}, but each of the {size.workers} local workers has "
                f"memory_mb={size.memory_mb}"
            )
        for mount in self.mounts:
            if not os.path.exists(mount):
                raise InvalidInputError(f"mounts: {mount!r} does not exist on this machine")
