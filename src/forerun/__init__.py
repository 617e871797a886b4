"""A distributed scheduler that speculates on unaudited results and releases only verified ones."""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from forerun.check.report import CheckReport
    from forerun.check.session import check_job
    from forerun.client.api import Client, Result, start_local_cluster
    from forerun.client.export.ledger import LedgerEntry
    from forerun.client.export.verify import Verification, verify_ledger
    from forerun.client.groups.ancestry import GroupLedger
    from forerun.client.groups.status import GroupStatus
    from forerun.client.reuse.preview import ReusePreview
    from forerun.client.status.cluster import ClusterStatus
    from forerun.client.status.explain import Explanation
    from forerun.client.status.report import Failure, Report
    from forerun.client.status.task_logs import TaskLogs
    from forerun.client.submit.waiting import WaitTimeoutError
    from forerun.errors import AccessDeniedError, ClusterUnavailableError, ForerunError, InvalidInputError
    from forerun.job.builder.job import Job, TaskGroup
    from forerun.job.builder.values import File, Task, TaskPath
    from forerun.job.samples.sheet import Lane, Sample, read_sample_sheet

__all__ = [
    "AccessDeniedError",
    "CheckReport",
    "Client",
    "ClusterStatus",
    "ClusterUnavailableError",
    "Explanation",
    "Failure",
    "File",
    "ForerunError",
    "GroupLedger",
    "GroupStatus",
    "InvalidInputError",
    "Job",
    "Lane",
    "LedgerEntry",
    "Report",
    "Result",
    "ReusePreview",
    "Sample",
    "Task",
    "TaskGroup",
    "TaskLogs",
    "TaskPath",
    "Verification",
    "WaitTimeoutError",
    "check_job",
    "read_sample_sheet",
    "start_local_cluster",
    "verify_ledger",
]

# Imported on first use, because every worker process imports this package and none may load numpy.
_NAMES_BY_MODULE = {
    "forerun.check.report": ["CheckReport"],
    "forerun.check.session": ["check_job"],
    "forerun.client.api": ["Client", "Result", "start_local_cluster"],
    "forerun.client.status.explain": ["Explanation"],
    "forerun.client.groups.ancestry": ["GroupLedger"],
    "forerun.client.groups.status": ["GroupStatus"],
    "forerun.client.export.ledger": ["LedgerEntry"],
    "forerun.client.status.cluster": ["ClusterStatus"],
    "forerun.client.status.report": ["Failure", "Report"],
    "forerun.client.reuse.preview": ["ReusePreview"],
    "forerun.client.status.task_logs": ["TaskLogs"],
    "forerun.client.export.verify": ["Verification", "verify_ledger"],
    "forerun.client.submit.waiting": ["WaitTimeoutError"],
    "forerun.errors": ["AccessDeniedError", "ClusterUnavailableError", "ForerunError", "InvalidInputError"],
    "forerun.job.builder.job": ["Job", "TaskGroup"],
    "forerun.job.samples.sheet": ["Lane", "Sample", "read_sample_sheet"],
    "forerun.job.builder.values": ["File", "Task", "TaskPath"],
}

if not TYPE_CHECKING:

    def __getattr__(name):
        for module, names in _NAMES_BY_MODULE.items():
            if name in names:
                return getattr(import_module(module), name)
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")

    def __dir__():
        return __all__
