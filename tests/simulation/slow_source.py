"""A source whose bandwidth the simulated workers share."""

from math import inf
from unittest.mock import patch

from tests.simulation.worker import WorkerProcess

STEP_S = 0.05


class SlowSource:
    """Divides bytes_per_s equally between the downloads in progress."""

    def __init__(self, bytes_per_s, max_stream_bytes_per_s=inf):
        self.sent_bytes = 0
        self._bytes_per_s = bytes_per_s
        self._max_stream_bytes_per_s = max_stream_bytes_per_s
        self._download_count = 0

    def patch_workers(self):
        """Return a context manager in which each execution downloads its in-place files before it fetches inputs."""
        prepare_request = WorkerProcess._prepare_request

        def download_and_prepare(worker, execution, request):
            if execution.has_sources:
                yield from self._download_files(worker, execution)
            yield from prepare_request(worker, execution, request)

        return patch.object(WorkerProcess, "_prepare_request", download_and_prepare)

    def _download_files(self, worker, execution):
        remaining_bytes = sum(file.size for file in execution.spec.files)
        execution.record_download_progress(worker.get_time())
        self._download_count += 1
        try:
            while remaining_bytes > 0:
                bytes_per_s = min(self._bytes_per_s / self._download_count, self._max_stream_bytes_per_s)
                byte_count = min(remaining_bytes, STEP_S * bytes_per_s)
                yield byte_count / bytes_per_s
                remaining_bytes -= byte_count
                self.sent_bytes += byte_count
                execution.record_download_progress(worker.get_time())
        finally:
            self._download_count -= 1


def create_sparse_source(path, size):
    """Return a value for a task's `files`."""
    with open(path, "wb") as file:
        file.truncate(size)
    return {"path": str(path), "in_place": True}
