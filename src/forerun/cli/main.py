"""Entry point of the forerun command."""

import io
import os
import signal
import sys
from collections.abc import Iterable
from pkgutil import resolve_name

import typer

from forerun.errors import ForerunError, InvalidInputError
from forerun.text import escape_lines

# Command name -> a function or a typer.Typer. Only the module of the invoked command is imported, which keeps
# start-up short and a worker process small.
COMMANDS = {
    "demo": "forerun.cli.demo:run_demo",
    "run": "forerun.cli.run:run_job",
    "validate": "forerun.cli.validate:validate_job",
    "submit": "forerun.cli.jobs:submit_job",
    "wait": "forerun.cli.jobs:wait_for_job",
    "status": "forerun.cli.status:show_status",
    "dashboard": "forerun.cli.dashboard:serve_dashboard",
    "results": "forerun.cli.results:export_results",
    "logs": "forerun.cli.logs:show_logs",
    "cancel": "forerun.cli.jobs:cancel_job",
    "retry": "forerun.cli.jobs:retry_job",
    "delete": "forerun.cli.jobs:delete_job",
    "explain": "forerun.cli.explain:explain_task",
    "debug": "forerun.cli.debug:debug_task",
    "verify": "forerun.cli.verify:verify_results",
    "cluster": "forerun.cli.cluster:app",
    "recover": "forerun.cli.recover:recover_stores",
    "backup": "forerun.cli.backup:create_backup",
    "restore": "forerun.cli.backup:restore_backup",
    "store": "forerun.cli.nodes:run_store",
    "scheduler": "forerun.cli.nodes:run_scheduler",
    "worker": "forerun.cli.nodes:run_worker",
}


def print_version(requested: bool) -> None:
    if requested:
        from importlib.metadata import version

        print(f"forerun {version('forerun')}")
        raise typer.Exit


def create_app(command_names: Iterable[str]) -> typer.Typer:
    app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False, rich_markup_mode=None)

    @app.callback()
    def parse_global_options(
        version: bool = typer.Option(False, "--version", callback=print_version, help="Print the version and exit."),
    ) -> None:
        """Run tasks before their inputs are audited, and release only verified results.

        Exit status: 0 success, 1 the job failed, 2 invalid input or usage, 3 cluster unavailable or timeout.
        """

    for name in command_names:
        command = resolve_name(COMMANDS[name])
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name)
        else:
            app.command(name)(command)
    return app


def main() -> None:
    # No command does linear algebra, and OpenBLAS would start a thread per core when numpy is imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # The locale may be unable to encode an id.
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell starts background jobs with it ignored.
    invoked = [name for name in sys.argv[1:2] if name in COMMANDS]
    try:
        create_app(invoked or COMMANDS)(prog_name="forerun")
    except KeyboardInterrupt:  # typer handles it only after the command's module is imported.
        sys.exit(130)
    except (ForerunError, OSError) as error:  # Network errors arrive as ForerunError, so an OSError is about a path.
        print(f"error: {escape_lines(str(error))}", file=sys.stderr)
        sys.exit(error.exit_status if isinstance(error, ForerunError) else InvalidInputError.exit_status)
