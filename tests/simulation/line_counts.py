"""Measures work in executed lines, which a busy machine does not change."""

import sys
from contextlib import contextmanager
from types import SimpleNamespace


@contextmanager
def count_executed_lines(*file_suffixes):
    """Yield an object whose total_count grows with each line that is executed in those files."""
    counter, previous_tracer = SimpleNamespace(total_count=0), sys.gettrace()

    def trace_frame(frame, event, _argument):
        counter.total_count += event == "line"
        return trace_frame if frame.f_code.co_filename.endswith(file_suffixes) else None

    sys.settrace(trace_frame)
    try:
        yield counter
    finally:
        sys.settrace(previous_tracer)
