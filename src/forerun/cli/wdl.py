"""forerun wdl: a WDL workflow, with the conventions of `miniwdl run`."""

import json
import signal
from codecs import BOM_UTF8
from contextlib import nullcontext
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
import typer

from forerun.atomic import open_atomically
from forerun.cli.options import OrderOption, PriorityOption, ReuseOption
from forerun.cli.progress import show_progress
from forerun.client.api import Client
from forerun.client.export.destinations import check_output_file
from forerun.errors import InvalidInputError
from forerun.json_keys import check_repeated_keys
from forerun.paths import parse_local_path

T = TypeVar("T")

NormalizeOption = Annotated[
    list[str] | None, typer.Option(metavar="FILTER", help="Like the header's `normalize`, such as auto. Repeatable.")
]


def run_workflow(
    path: Annotated[Path, typer.Argument(metavar="WORKFLOW.wdl", help="A workflow or a lone task.")],
    inputs: Annotated[str, typer.Option("--input", "-i", metavar="INPUTS", help="A JSON file or literal JSON.")] = "{}",
    output_file: Annotated[
        Path | None, typer.Option("-o", metavar="OUTPUTS.json", help="Write the outputs here instead of to stdout.")
    ] = None,
    directory: Annotated[
        Path, typer.Option("--dir", "-d", metavar="DIR", help="Files and the ledger go to a new directory under DIR.")
    ] = Path(),
    cluster: Annotated[
        Path | None, typer.Option(metavar="DIR", envvar="FORERUN_CLUSTER", help="Default: start a local cluster.")
    ] = None,
    task: Annotated[str | None, typer.Option(metavar="NAME", help="Run this task of the file.")] = None,
    no_images: Annotated[bool, typer.Option("--no-images", help="Use the hosts' programs instead of images.")] = False,
    in_place: Annotated[bool, typer.Option("--in-place", help="Workers read inputs from a shared filesystem.")] = False,
    allow_path: Annotated[
        list[str] | None, typer.Option(metavar="PATH", help="Let the workflow use any file below PATH. Repeatable.")
    ] = None,
    postprocess: Annotated[
        Path | None, typer.Option(metavar="FILE", help="JSON: task name -> script that runs after its command.")
    ] = None,
    reuse: ReuseOption = None,
    priority: PriorityOption = 0,
    order: OrderOption = None,
    normalize: NormalizeOption = None,
) -> None:
    """Run a WDL workflow. Repeating a failed or interrupted command continues its run."""
    input_values, scripts = read_workflow_options(inputs, postprocess)
    from forerun.wdl.run import run_wdl

    if output_file:
        check_output_file(output_file)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with Client(cluster) if cluster else nullcontext() as client, show_progress() as handle_report:
        result = run_wdl(
            path,
            input_values,
            directory,
            client=client,
            task=task,
            images=not no_images,
            in_place=in_place,
            allowed_paths=allow_path or (),
            postprocess=scripts,
            reuse=reuse or (),
            priority=priority,
            order=order,
            normalize=normalize or (),
            on_progress=handle_report,
        )
    text = json.dumps({"outputs": result.outputs, "dir": str(result.directory)}, indent=2)
    if output_file:
        with open_atomically(output_file) as file:
            file.write(f"{text}\n".encode())
    else:
        print(text)


def read_workflow_options(inputs: str, postprocess: Path | None) -> tuple[dict[str, Any], dict[str, str] | None]:
    if not find_spec("WDL"):
        raise InvalidInputError("`forerun wdl` needs the extra `wdl`: run pip install '.[wdl]' in forerun's directory")
    input_text = (
        inputs.encode() if inputs.lstrip().startswith("{") else parse_local_path("--input", inputs).read_bytes()
    )
    input_values = _parse_json("--input", input_text, dict[str, Any])
    scripts = _parse_json("--postprocess", postprocess.read_bytes(), dict[str, str]) if postprocess else None
    return input_values, scripts


def _parse_json(option: str, text: bytes, expected_type: type[T]) -> T:
    try:
        value = msgspec.json.decode(text := text.removeprefix(BOM_UTF8), type=expected_type)
        check_repeated_keys(text, is_ignored=lambda key: key.startswith("#"))  # WDL's inputs use those as comments.
        return value
    except (ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{option} is not a valid JSON object: {error}") from None
