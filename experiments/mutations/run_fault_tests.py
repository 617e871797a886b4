"""Shows that the fault tests can fail: python -m experiments.mutations.run_fault_tests [NAME ...]."""

import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from experiments.mutations.catalog import MUTATIONS, Edit
from experiments.mutations.run import REPOSITORY

TEST_PATHS = ("tests/faults", "tests/cluster/test_store_disks.py")
WHOLE_CLUSTER_TEST = "test_jobs_resume_after_the_whole_cluster_is_killed"

# Name -> (the bug, a pytest -k expression).
CASES = {
    "release-on-own-audit": (MUTATIONS["release-on-own-audit"], WHOLE_CLUSTER_TEST),
    "release-without-own-audit": (MUTATIONS["release-without-own-audit"], WHOLE_CLUSTER_TEST),
    "pass-every-audit": (MUTATIONS["pass-every-audit"], WHOLE_CLUSTER_TEST),
    "acknowledge-on-one-store": (
        Edit(
            "src/forerun/store/blob_service.py",
            "await self._pool.run_on_all(store_blobs)",
            "{self._replica.name: await self._replica.store_blobs(group, blobs)}",
        ),
        "test_majority_for_the_records_is_not_enough",
    ),
    "append-without-fence": (
        Edit("src/forerun/store/commands.py", "self.check_writer(current)", "pass"),
        "test_minority_with_every_scheduler or test_paused_scheduler",
    ),
    "skip-catch-up": (
        Edit(
            "src/forerun/store/maintenance/repair.py",
            "if has_ended and self._fingerprints.get(bucket) == fingerprint:",
            "if True:",
        ),
        "test_store_returns_with_a_damaged_disk and empty",
    ),
}


def describe_failure(name: str) -> str | None:
    """Return why the tests fail with the bug applied, or None if they pass."""
    edit, expression = CASES[name]
    with TemporaryDirectory() as directory:
        root = Path(directory)
        for subdirectory in ("src", "tests"):
            shutil.copytree(REPOSITORY / subdirectory, root / subdirectory)
        shutil.copy(REPOSITORY / "pyproject.toml", root)
        text = (root / edit.path).read_text()
        if text.count(edit.original) != 1:
            raise ValueError(f"the original text of {name} does not occur exactly once in {edit.path}")
        (root / edit.path).write_text(text.replace(edit.original, edit.replacement))
        command = [sys.executable, "-m", "pytest", *TEST_PATHS, "-k", expression, f"--basetemp={root / 'tmp'}"]
        environment = os.environ | {"PYTHONPATH": str(root / "src")}
        process = subprocess.run(command, cwd=root, env=environment, stdout=subprocess.PIPE, text=True)
    if process.returncode != 1:
        return process.check_returncode()
    violations = {" ".join(match) for match in re.findall(r"promise='(P\d)', kind='([^']+)'", process.stdout)}
    violations |= set(re.findall(r"'level': 'critical'.*?'message': '([^']{1,40})", process.stdout))
    return "; ".join(sorted(violations)) or re.findall(r"^E +(.{1,200})", process.stdout, re.MULTILINE)[0]


def main() -> None:
    names = sys.argv[1:] or list(CASES)
    print("| Mutation | Failure |\n| --- | --- |")
    with ThreadPoolExecutor(len(names)) as executor:  # Several cases only wait for a timeout.
        failures = dict(zip(names, executor.map(describe_failure, names), strict=True))
    for name, failure in failures.items():
        print(f"| `{name}` | {failure or 'not caught'} |")
    sys.exit(None in failures.values())


if __name__ == "__main__":
    main()
