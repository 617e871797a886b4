"""Entry point of the forerun command."""

import atexit
import gc
import io
import os
import signal
import sys
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from pkgutil import resolve_name

import typer

from forerun.cli.streams import flush_stdout, ignore_stderr_errors, reserve_standard_descriptors
from forerun.errors import ForerunError, InvalidInputError
from forerun.paths import parse_local_path
from forerun.text import escape_lines

# Command name -> a function or a typer.Typer, and its line in the list of commands. Only the module of the invoked
# command is imported, which keeps start-up short and a worker process small.
COMMANDS = {
    "demo": ("forerun.cli.demo:run_demo", "Run a sample job on a local cluster."),
    "run": ("forerun.cli.run:run_job", "Run a job on a temporary local cluster."),
    "validate": ("forerun.cli.validate:validate_job", "Check a job file and print its shape."),
    "check": ("forerun.cli.check:check_reproducibility", "Find the steps that are not reproducible."),
    "submit": ("forerun.cli.jobs:submit_job", "Submit a job and print its id."),
    "close": ("forerun.cli.jobs:close_job", "Let an open job end."),
    "wait": ("forerun.cli.jobs:wait_for_job", "Show progress until a job ends."),
    "status": ("forerun.cli.status:show_status", "Show the cluster, a job or a sample."),
    "dashboard": ("forerun.cli.dashboard:serve_dashboard", "Serve a live page about the cluster."),
    "results": ("forerun.cli.results:export_results", "Export a job's ledger and files."),
    "report": ("forerun.cli.report_page:write_report_page", "Write an HTML report of a job."),
    "wdl": ("forerun.cli.wdl:run_workflow", "Run a WDL workflow."),
    "logs": ("forerun.cli.logs:show_logs", "Show a task's stdout and stderr."),
    "cancel": ("forerun.cli.jobs:cancel_job", "Stop a job."),
    "retry": ("forerun.cli.jobs:retry_job", "Resume a failed or cancelled job."),
    "delete": ("forerun.cli.jobs:delete_job", "Remove a job and its results."),
    "explain": ("forerun.cli.explain:explain_task", "Show a task's provenance, or what it waits for."),
    "debug": ("forerun.cli.debug:debug_task", "Open a shell in a task's sandbox."),
    "verify": ("forerun.cli.verify:verify_results", "Check an export without a cluster."),
    "cluster": ("forerun.cli.cluster:app", "Start, stop or configure a cluster."),
    "recover": ("forerun.cli.recover:recover_stores", "Resume after stores or their disks were lost."),
    "salvage": ("forerun.cli.recover:salvage_copy", "Read the jobs of a store's set-aside copy."),
    "backup": ("forerun.cli.backup:create_backup", "Copy every job to a directory."),
    "restore": ("forerun.cli.backup:restore_backup", "Load a backup, or one of its jobs."),
    "store": ("forerun.cli.nodes:run_store", "Run a store."),
    "scheduler": ("forerun.cli.nodes:run_scheduler", "Run a scheduler."),
    "worker": ("forerun.cli.nodes:run_worker", "Run a worker."),
    "autoscale": ("forerun.cli.autoscale:app", "Start workers in a batch system as work waits."),
}


def print_version(requested: bool) -> None:
    if requested:
        from importlib.metadata import version

        print(f"forerun {version('forerun')}")
        raise typer.Exit


def refuse_urls(command: Callable[..., object]) -> Callable[..., object]:
    """Return command with a check of each argument that is a path or a list of paths."""

    @wraps(command)
    def run_command(**arguments: object) -> object:
        for name, value in arguments.items():
            for item in value if isinstance(value, list) else [value]:
                if isinstance(item, Path):
                    parse_local_path(name.replace("_", " "), item)
        return command(**arguments)

    return run_command


def create_app(invoked_name: str) -> typer.Typer:
    app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False, rich_markup_mode=None)

    @app.callback()
    def parse_global_options(
        version: bool = typer.Option(False, "--version", callback=print_version, help="Print the version and exit."),
    ) -> None:
        """Run tasks before their inputs are audited, and release only verified results.

        Exit status: 0 success, 1 the job failed, 2 invalid input or usage, 3 cluster unavailable or timeout.
        """

    if invoked_name not in COMMANDS:
        for name, (_, summary) in COMMANDS.items():
            app.command(name, short_help=summary)(lambda: None)
    elif isinstance(command := resolve_name(COMMANDS[invoked_name][0]), typer.Typer):
        for subcommand in command.registered_commands:
            subcommand.callback = subcommand.callback and refuse_urls(subcommand.callback)
        app.add_typer(command, name=invoked_name)
    else:
        app.command(invoked_name)(refuse_urls(command))
    return app


def import_app(invoked_name: str) -> typer.Typer:
    """Like create_app. Collections that traverse the modules would take a third of a short command's CPU time."""
    gc.disable()
    app = create_app(invoked_name)
    gc.freeze()
    gc.enable()
    atexit.register(gc.freeze)  # The interpreter collects several times while it exits.
    return app


def main() -> None:
    # No command does linear algebra, and OpenBLAS would start a thread per core when numpy is imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    reserve_standard_descriptors()
    ignore_stderr_errors()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # The locale may be unable to encode an id.
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell starts background jobs with it ignored.
    invoked_name = next((argument for argument in sys.argv[1:] if argument != "--"), "")
    try:
        try:
            import_app(invoked_name)(prog_name="forerun")
        finally:
            flush_stdout()
    except KeyboardInterrupt:  # typer handles it only after the command's module is imported.
        sys.exit(130)
    except SystemExit as error:  # typer exits with 1 after `| head`, which would mean that the job failed.
        sys.exit(InvalidInputError.exit_status if isinstance(error.__context__, BrokenPipeError) else error.code)
    except (ForerunError, OSError) as error:  # Network errors arrive as ForerunError, so an OSError is about a path.
        print(f"error: {escape_lines(str(error))}", file=sys.stderr)
        sys.exit(error.exit_status if isinstance(error, ForerunError) else InvalidInputError.exit_status)
