"""Pulls images for this machine's architecture with crane, which uses Docker's credentials."""

import re
import subprocess
from pathlib import Path

from forerun.images.cache import provide_archive
from forerun.machine import ARCHITECTURE
from forerun.programs import find_program

_PINNED_REFERENCE = re.compile(r"[^@]+@sha256:([0-9a-f]{64})")


def pin_reference(reference: str) -> str:
    """Return NAME@DIGEST, which needs no registry if reference has that form. Raises ValueError."""
    if _PINNED_REFERENCE.fullmatch(reference):
        return reference
    return f"{reference}@{_run_crane('digest', reference)}"


def pull_image(pinned_reference: str) -> Path:
    """Return the archive for a result of pin_reference. Each host pulls a digest once. Raises ValueError."""
    name = format_archive_name(pinned_reference)
    return provide_archive(name, lambda path: _run_crane("pull", pinned_reference, str(path)))


def format_archive_name(pinned_reference: str) -> str:
    if not (match := _PINNED_REFERENCE.fullmatch(pinned_reference)):
        raise ValueError(f"{pinned_reference!r} does not end in a SHA-256 digest")
    return f"sha256-{match[1]}-{ARCHITECTURE}"


def _run_crane(verb: str, *arguments: str) -> str:
    command = [str(find_program("crane", "crane")), verb, f"--platform=linux/{ARCHITECTURE}", "--", *arguments]
    process = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if process.returncode:
        raise ValueError(process.stderr.strip().rpartition("\n")[2])
    return process.stdout.strip()
