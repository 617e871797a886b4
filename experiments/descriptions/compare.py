"""Judge pairs of real executions by verdicts that also see the unfiltered outputs. Needs bcftools, tabix and faketime.

python -m experiments.descriptions.compare --pairs 100

Each task writes a dated VCF. Some also describe it in a way that no filter recognizes.
journal/filtered-descriptions.md has the results.
"""

import argparse
import random
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from forerun.normalize.edits import NormalizationError
from tests.unit.normalize.support import filter_files, read_tree
from tests.unit.normalize.test_headers import create_vcf

Files = dict[str, bytes]

WRITE_COMPRESSED = "bcftools view -Oz -o x.vcf.gz ../in.vcf; tabix x.vcf.gz"
WRITE_DAY = 'sed "1a ##fileDate=$(date +%Y%m%d)" ../in.vcf > x.vcf'
# The script, and the command that describes its file.
TASKS = {
    "bcftools, stats": (f"{WRITE_COMPRESSED}; bcftools stats x.vcf.gz > stats", ""),
    "day, count": (f"{WRITE_DAY}; grep -vc '^#' x.vcf > count", ""),
    "bcftools, size in hex": (WRITE_COMPRESSED, "printf 0x%x $(wc -c < x.vcf.gz)"),
    "bcftools, short digest": (WRITE_COMPRESSED, "md5sum < x.vcf.gz | cut -c -12"),
    "day, offsets": (WRITE_DAY, "grep -b ^chr x.vcf | cut -d : -f 1"),
    "day, short digest": (WRITE_DAY, "md5sum < x.vcf | cut -c -12"),
}
GAPS_S = {"same second": (0, 0), "1 to 600 s": (1, 600)}


def filter_first(first: Files, second: Files) -> Files | None:
    """The product's verdict. Like the others, it returns what is released, or None for a failed audit."""
    try:
        return filtered if (filtered := filter_files(first)) == filter_files(second) else None
    except NormalizationError:
        return None


def compare_first(first: Files, second: Files) -> Files | None:
    return first if first == second else filter_first(first, second)


def require_evidence(first: Files, second: Files) -> Files | None:
    """Also change a size only if the originals' sizes differ. The other outputs then cannot depend on it."""
    if (released := compare_first(first, second)) is None:
        return None
    paths = [path for path in first if path.startswith("x.vcf") and not path.endswith(".tbi")]
    is_unproven = any(len(first[path]) == len(second[path]) != len(released[path]) for path in paths)
    return None if is_unproven else released


def run_task(directory: Path, script: str, started_at: int) -> Files:
    with tempfile.TemporaryDirectory(dir=directory) as work:
        date = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(started_at))
        subprocess.run(["faketime", "-f", date, "bash", "-ec", script], cwd=work, check=True)
        return read_tree(Path(work))


def is_description_true(directory: Path, files: Files, command: str) -> bool:
    with tempfile.TemporaryDirectory(dir=directory) as work:
        for path, content in files.items():
            Path(work, path).write_bytes(content)
        return subprocess.check_output(["bash", "-ec", command], cwd=work) == files["description"]


def judge_pair(
    directory: Path, verdict: Callable[[Files, Files], Files | None], pair: list[Files], command: str
) -> str:
    """Consumers start on the primary's filtered output, so releasing other bytes rolls them back."""
    if (released := verdict(*pair)) is None:
        return "failed"
    if command and not is_description_true(directory, released, command):
        return "STALE"
    return "passed" if released == filter_first(pair[0], pair[0]) else "rolled back"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--pairs", type=int, default=100)
    pair_count, generator = parser.parse_args().pairs, random.Random(1)
    with tempfile.TemporaryDirectory() as name:
        (directory := Path(name)).joinpath("in.vcf").write_bytes(create_vcf(1, []))
        for label, (script, command) in TASKS.items():
            script += f"; {command} > description" if command else ""
            for gap_label, gap_s in GAPS_S.items():
                outcomes = {verdict: Counter[str]() for verdict in (filter_first, compare_first, require_evidence)}
                for _ in range(pair_count):
                    started_at = 1_800_000_000 + generator.randrange(365 * 86_400)
                    pair = [run_task(directory, script, started_at + each) for each in (0, generator.randint(*gap_s))]
                    for verdict, counts in outcomes.items():
                        counts[judge_pair(directory, verdict, pair, command)] += 1
                for verdict, counts in outcomes.items():
                    print(f"{label:24} {gap_label:12} {verdict.__name__:17} {dict(sorted(counts.items()))}", flush=True)


if __name__ == "__main__":
    main()
