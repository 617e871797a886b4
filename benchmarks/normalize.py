"""Time the filters of `normalize`, and `forerun check`. Needs samtools, bcftools, tabix and zip.

python -m benchmarks.normalize filters --size-mb 2000   # each format, beside a copy with SHA-256
python -m benchmarks.normalize tasks                    # whole executions, with and without `auto`
python -m benchmarks.normalize check --samples 40000    # a job of 50 steps for each sample, and a join
"""

import argparse
import random
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from hashlib import sha256
from pathlib import Path

from forerun import Job, check_job, start_local_cluster
from forerun.blocking import read_chunks
from forerun.normalize.names import AUTO_FILTERS
from forerun.normalize.outputs import apply_filters
from forerun.normalize.workspace import Workspace
from forerun.outputs import OutputFile

VCF_HEADER = (
    '##fileformat=VCFv4.2\n##fileDate=20270110\n##INFO=<ID=DP,Number=1,Type=Integer,Description="">\n'
    '##FORMAT=<ID=PL,Number=.,Type=Integer,Description="">\n'
)
CREATE_FILES = """
bgzip -@4 < x.vcf > x.vcf.gz; tabix x.vcf.gz
sed '2s/$/ at noon/' x.vcf | bgzip -@4 > variable.vcf.gz; tabix variable.vcf.gz
samtools view -@4 -o x.bam x.sam; samtools index x.bam
samtools view -@4 -O cram,no_ref -o x.cram x.sam; samtools index x.cram
samtools view -@4 --no-PG x.sam | gzip -1 > unchanged.gz &
tail -n +99 x.sam > records; gzip -1 -k records &
tar -cf x.tar x.vcf; gzip -1 -k x.tar & zip -q -1 x.zip records; wait; md5sum x.bam > x.bam.md5
"""
CASES = {
    "VCF": ["x.vcf"],
    "VCF in BGZF with TBI": ["x.vcf.gz", "x.vcf.gz.tbi"],
    "the same, recompressed": ["variable.vcf.gz", "variable.vcf.gz.tbi"],
    "BAM with BAI": ["x.bam", "x.bam.bai"],
    "the same with MD5": ["x.bam", "x.bam.bai", "x.bam.md5"],
    "CRAM with CRAI": ["x.cram", "x.cram.crai"],
    "gzip": ["records.gz"],
    "gzip without a time": ["unchanged.gz"],
    "zip": ["x.zip"],
    "tar": ["x.tar"],
    "tar in gzip, recompressed": ["x.tar.gz"],
}
SCRIPTS = {
    "echo": "echo > out",
    "start of Python": "python3 -c 'import json, argparse' > out",
    "find /usr/share": "find /usr/share | wc -l > out",
}


def write_records(path: Path, header: str, columns: str, create_record: Callable[[int], str], size_mb: int) -> None:
    """Each contig has the same 20 MB of random records."""
    records = "".join(create_record(100 * index + 1) for index in range(20_000_000 // len(create_record(1_000_000))))
    names = [f"chr{index}" for index in range(max(size_mb // 20, 1))]
    contig = "##contig=<ID=%s>\n" if path.suffix == ".vcf" else "@SQ\tSN:%s\tLN:200000000\n"
    with path.open("w") as file:
        file.write(header + "".join(contig % name for name in names) + columns)
        file.writelines(records.replace("CONTIG", name) for name in names)


def time_filters(directory: Path, size_mb: int) -> None:
    generator = random.Random(1)

    def create_variant(position: int) -> str:
        likelihoods = ",".join(str(generator.randrange(60)) for _ in range(9))
        return f"CONTIG\t{position}\t.\tA\tC\t{generator.randrange(999)}\tPASS\tDP=30\tPL\t{likelihoods}\n"

    def create_read(position: int) -> str:
        bases, qualities = ("".join(generator.choices(alphabet, k=150)) for alphabet in ("ACGT", "FFFFF:,"))
        return f"r{position}\t0\tCONTIG\t{position}\t60\t150M\t*\t0\t0\t{bases}\t{qualities}\n"

    columns = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\ts\n"
    write_records(directory / "x.vcf", VCF_HEADER, columns, create_variant, size_mb)
    write_records(directory / "x.sam", "", "@PG\tID:p\tCL:p /tmp/123\n", create_read, size_mb)
    subprocess.run(["bash", "-ec", CREATE_FILES], cwd=directory, check=True)

    def run_case(label: str, names: list[str], function: Callable[[Workspace], object]) -> None:
        files = []
        for name in names:
            hasher = sha256()
            for chunk in read_chunks(directory / name):
                hasher.update(chunk)
            files.append(OutputFile(name, hasher.digest(), (directory / name).stat().st_size))
        durations = []
        for _ in range(3):
            with tempfile.TemporaryDirectory(dir=directory) as scratch:
                started_at = time.monotonic()
                function(Workspace(files, lambda file: open(directory / file.path, "rb"), Path(scratch)))  # noqa: SIM115
                durations.append(time.monotonic() - started_at)
        rates = [files[0].size / 1e6 / each for each in (max(durations), min(durations))]
        print(f"{label}: {files[0].size / 1e6:,.0f} MB, {rates[0]:,.0f}-{rates[1]:,.0f} MB/s, {min(durations):.3f} s")

    run_case("copy with SHA-256", ["x.vcf"], lambda workspace: workspace.write_blob(read_chunks(directory / "x.vcf")))
    for label, names in CASES.items():
        run_case(label, names, partial(apply_filters, filters=AUTO_FILTERS, input_digests=(), selectors=()))


def time_tasks() -> None:
    with start_local_cluster(workers=2, slots=1, schedulers=1) as client:
        for label, script in [("warm-up", "echo > out"), *SCRIPTS.items()]:
            for filters in [[], ["auto"]] * 3:
                job = Job(normalize=filters)
                for index in range(task_count := 5 if "find" in label else 200):
                    job.add_command(str(index), script, outputs="out")
                started_at = time.monotonic()
                assert client.wait(client.submit(job)).state == "succeeded"
                print(f"{label} {filters}: {(time.monotonic() - started_at) / task_count * 1000:.1f} ms per task")


def time_check(directory: Path, sample_count: int) -> None:
    job, results = Job(), []
    for sample in range(sample_count):
        group = job.create_group(f"s{sample}")
        task = group.add_command("start", "echo > out", outputs="out")
        for step in range(49):
            task = group.add_command(f"step{step}", "cp {task} out", task=task, outputs="out")
        results.append(task)
    job.add_command("join", "xargs cat < {results:file} > out", results=results, outputs="out")
    job.write(directory / "job.jsonl")
    for _ in range(3):
        started_at = time.monotonic()
        assert check_job(directory / "job.jsonl").passed
        print(f"check of {job.task_count:,} tasks: {time.monotonic() - started_at:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("subject", choices=["filters", "tasks", "check"])
    parser.add_argument("--size-mb", type=int, default=200, help="of each file before compression")
    parser.add_argument("--samples", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        if arguments.subject == "filters":
            time_filters(Path(directory), arguments.size_mb)
        elif arguments.subject == "tasks":
            time_tasks()
        else:
            time_check(Path(directory), arguments.samples)
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MB")


if __name__ == "__main__":
    main()
