"""Damages single files of a data directory, without knowledge of their formats."""

import contextlib
import os
import stat
from pathlib import Path


def damage_file(path, rng):
    """Flip a bit of path, truncate it or delete it. Trailing zeros count as reserved space and are not targeted."""
    content = path.read_bytes().rstrip(b"\0")
    action = rng.choice(["flip", "flip", "truncate", "delete"])
    if action == "delete" or not content:
        return path.unlink()
    offset = rng.randrange(len(content))
    path.chmod(path.stat().st_mode | stat.S_IWUSR)
    with path.open("r+b") as file:
        if action == "truncate":
            file.truncate(offset)
        else:
            os.pwrite(file.fileno(), bytes([content[offset] ^ 1 << rng.randrange(8)]), offset)


def damage_files(data_directory, rng):
    """Damage a random share of the files under data_directory, and return their relative paths."""
    share, damaged = rng.choice([0.05, 0.3, 1]), []
    for directory, _, names in os.walk(data_directory):
        for path in (Path(directory, name) for name in sorted(names)):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and path.stat().st_size and rng.random() < share:
                    damage_file(path, rng)
                    damaged.append(str(path.relative_to(data_directory)))
    return damaged
