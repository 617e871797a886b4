"""Kills a local cluster when the process that started it dies, even by SIGKILL and even if nodes are paused.

That process holds the other end of stdin. Usage: python -m forerun.cluster.watchdog DIRECTORY keep|delete
"""

import shutil
import sys
from pathlib import Path

from forerun.cluster.processes import stop_nodes
from forerun.cluster.state import lock_directory, read_state


def main() -> None:
    directory = Path(sys.argv[1])
    sys.stdin.buffer.read()
    with lock_directory(directory):
        stop_nodes(read_state(directory).nodes, timeout_s=0)
    if sys.argv[2] == "delete":
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    main()
