"""A shell that replaces a task's script, for `forerun debug`."""

import os
from typing import Self

from msgspec.structs import asdict

from forerun.worker.command.launcher.protocol import Launch
from forerun.worker.request import ExecutionRequest


class ShellRequest(ExecutionRequest):
    """Its output is empty. The runner sets exit_status."""

    standard_fds: tuple[int, ...] = ()  # stdin, stdout and stderr.
    exit_status: int = 0

    @classmethod
    def extend_request(cls, request: ExecutionRequest, standard_fds: list[int]) -> Self:
        return cls(**asdict(request), standard_fds=tuple(standard_fds))

    def replace_script(self, launch: Launch) -> Launch:
        *shell, _, _, script = launch.arguments  # The image's entry point may precede the shell.
        return launch._replace(
            arguments=[*shell, "--norc", "-i" if os.isatty(self.standard_fds[0]) else "-s"],
            environment={
                "TERM": os.environ.get("TERM", "dumb"),
                "PS1": r"debug:\w\$ ",
                **launch.environment,
                "FORERUN_SCRIPT": script,
            },
            timeout_s=None,
        )
