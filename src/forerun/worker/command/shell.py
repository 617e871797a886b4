"""A shell that replaces a task's script, for `forerun debug`."""

import os

from forerun.sandbox.protocol import Launch


def replace_script(launch: Launch, stdin_fd: int) -> Launch:
    *shell, _, _, script = launch.arguments  # The image's entry point may precede the shell.
    defaults = {"TERM": os.environ.get("TERM", "dumb"), "PS1": r"debug:\w\$ "}
    return launch._replace(
        arguments=[*shell, "--norc", "-i" if os.isatty(stdin_fd) else "-s"],
        environment=defaults | launch.environment | {"FORERUN_SCRIPT": script},
        timeout_s=None,
    )
