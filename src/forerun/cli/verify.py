"""forerun verify."""

import sys
from typing import Annotated

import typer

from forerun.cli.output import print_lines
from forerun.client.export.verify import Verification, verify_ledger


def verify_results(
    ledger: Annotated[str, typer.Option(metavar="FILE", help="An exported ledger. May be s3://.")],
    output_directory: Annotated[
        str | None,
        typer.Option("--output-dir", metavar="DIR", help="Must hold exactly the published files. May be s3://."),
    ] = None,
    partial: Annotated[
        bool, typer.Option("--partial", help="Allow uncommitted tasks, as in the export of an unfinished job.")
    ] = False,
) -> None:
    """Check an exported ledger and its files without a cluster. Exits 1 on any difference."""
    print_verification(verify_ledger(ledger, output_directory, partial=partial))


def print_verification(verification: Verification) -> None:
    """Print the differences and the verdict, and exit 1 if there is a difference."""
    scope = f"{verification.record_count:,} commit records and {verification.file_count:,} files"
    if verification.group is not None:
        scope += f" of group {verification.group}"
    if verification.passed:
        print_lines([f"verified {scope}"])
        if verification.was_open:
            print("the job was still open when the last line was exported, so it may have later appends")
        if count := verification.reused_count:
            print(f"{count:,} results were executed and audited in earlier jobs")
        if count := verification.skipped_count:
            print(f"{count:,} tasks were skipped")
        if count := verification.omitting_count:
            print(f"{count:,} tasks ran without failed inputs")
        if count := verification.unknown_domain_count:
            print(f"{count:,} records have format_version 1, so their failure domains are unknown", file=sys.stderr)
        return
    counts = ", ".join(f"{kind}: {count:,}" for kind, count in verification.difference_counts.items())
    print_lines([*verification.differences, f"verification of {scope} FAILED ({counts})"])
    raise typer.Exit(1)
