"""Runs its arguments as a command, waits for every descendant, and exits with status 1 if the command failed."""

import ctypes
import os
import subprocess
import sys
from contextlib import suppress

PR_SET_CHILD_SUBREAPER = 36

if __name__ == "__main__":
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
    process = subprocess.Popen(sys.argv[1:], start_new_session=True)
    with suppress(ChildProcessError):
        while True:
            pid, wait_status = os.wait()
            if pid == process.pid and process.returncode is None:
                process.returncode = os.waitstatus_to_exitcode(wait_status)
    sys.exit(process.returncode != 0)
