"""The one check for every path that a user gives."""

import os
import re
from pathlib import Path

from forerun.errors import InvalidInputError

_SCHEME = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*:")


def parse_local_path(name: str, value: str | os.PathLike[str]) -> Path:
    """Return value as a Path, or raise InvalidInputError if it is a URL. name is that of the parameter.

    Path("s3://bucket") is the relative path "s3:/bucket", so a URL is any path whose first segment is a scheme.
    """
    path = Path(value)
    if path.parts and _SCHEME.fullmatch(path.parts[0]):
        raise InvalidInputError(
            f"{name}: expected a local path; found the URL {os.fspath(value)!r}. "
            f"To use a local directory named {path.parts[0]!r}, give its absolute path"
        )
    return path
