"""Shows that the simulator's checks can fail: python -m experiments.mutations.run [NAME ...].

Each mutation is applied by itself to a temporary copy of the repository, and seeds run until one fails. If none does,
the scripted scenarios run.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from experiments.mutations.catalog import MUTATIONS, Edit

REPOSITORY = Path(__file__).resolve().parents[2]
COPIED_DIRECTORIES = "src", "tests/simulation"


def find_first_failure(edit: Edit, seed_count: int, scenario_paths: list[str]) -> tuple[str, ...] | None:
    """Return (seed, check) of the first seed that fails with edit applied, or None if all pass."""
    with TemporaryDirectory() as directory:
        root = Path(directory)
        for name in COPIED_DIRECTORIES:
            shutil.copytree(REPOSITORY / name, root / name, ignore=shutil.ignore_patterns("__pycache__"))
        path = root / edit.path
        path.write_text(path.read_text().replace(edit.original, edit.replacement))
        command = [
            sys.executable,
            "-m",
            "tests.simulation",
            "0",
            f"--count={seed_count}",
            "--processes=1",
            "--fail-fast",
        ]
        environment = os.environ | {"PYTHONPATH": str(root / "src")}
        process = subprocess.run(command, cwd=root, env=environment, stdout=subprocess.PIPE, text=True)
        if match := re.match(r"seed (\d+): ([^:]+):", process.stdout):
            return match.groups()
        process.check_returncode()
        command = [
            sys.executable,
            "-m",
            "pytest",
            "-qx",
            *scenario_paths,
            "-k",
            "not test_seeds",
            "--ignore",
            "tests/simulation/test_mutations.py",
        ]
        process = subprocess.run(command, cwd=root, env=environment, stdout=subprocess.PIPE, text=True)
    match = re.search(r"^FAILED \S+::(\w+)", process.stdout, re.MULTILINE)
    return match and ("scenario", match[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", default=list(MUTATIONS), help="default: every mutation")
    parser.add_argument("--seeds", type=int, default=1000, help="seeds to try for each mutation")
    parser.add_argument("--scenarios", nargs="+", default=["tests/simulation"], help="paths of the scripted tests")
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()
    if unknown := [name for name in arguments.names if name not in MUTATIONS]:
        parser.error(f"unknown mutations {unknown}; choose from {list(MUTATIONS)}")
    edits = {name: MUTATIONS[name] for name in arguments.names}
    if outdated := [
        name for name, each in edits.items() if (REPOSITORY / each.path).read_text().count(each.original) != 1
    ]:
        sys.exit(f"the original text of {outdated} does not occur exactly once; update catalog.py")

    print("| Mutation | First failing seed | Check |\n| --- | --- | --- |")
    survivors = []
    with ThreadPoolExecutor(arguments.processes) as executor:
        find_failure = partial(find_first_failure, seed_count=arguments.seeds, scenario_paths=arguments.scenarios)
        failures = executor.map(find_failure, edits.values())
        for name, failure in zip(edits, failures, strict=True):
            print(f"| `{name}` | {' | '.join(failure or ('none', 'not caught'))} |", flush=True)
            if not failure:
                survivors.append(name)
    if survivors:
        sys.exit(f"{arguments.seeds} seeds did not catch {survivors}")


if __name__ == "__main__":
    main()
