"""Shared set-up for the scripts about placement and workers."""

import subprocess


def count_processes(pattern):
    """Count the processes of this script's PID namespace whose whole command line matches pattern."""
    return int(subprocess.run(["pgrep", "-cfx", pattern], capture_output=True, text=True).stdout)
