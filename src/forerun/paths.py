"""The one check for every path that a user gives."""

import os
from pathlib import Path

from forerun.errors import InvalidInputError


def parse_local_path(name: str, value: str | os.PathLike[str]) -> Path:
    """Return value as a Path, or raise InvalidInputError if it is a URL. name is that of the parameter.

    Path("s3://bucket") is the relative path "s3:/bucket", so a URL is any path whose first segment ends in a colon.
    That covers the user@host:/directory of scp too.
    """
    path = Path(value)
    if path.parts and path.parts[0].endswith(":"):
        raise InvalidInputError(
            f"{name}: expected a local path; found the URL {os.fspath(value)!r}. "
            f"To use a local directory named {path.parts[0]!r}, give its absolute path"
        )
    return path
