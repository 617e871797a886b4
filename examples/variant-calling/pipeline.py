"""Write the job file that calls variants for the samples of a sample sheet with bwa, samtools and bcftools."""

import argparse
import sys
from pathlib import Path

from forerun import InvalidInputError, Job, Sample, Task, read_sample_sheet

INDEX = """
cp {genome} genome.fa
samtools faidx genome.fa
mkdir bwa
bwa index -p bwa/genome genome.fa
"""
# gzip also fails on an I/O error, so only its messages about the data lead to status 65, which omits the sample.
ALIGN = r"""
if ! message=$(gzip --test {reads} 2>&1); then
    echo "$message" >&2
    if grep -qE 'unexpected end of file|invalid compressed data|not in gzip format' <<< "$message"; then exit 65; fi
    exit 1
fi
bwa mem -t {cpus} -R '@RG\tID:{sample}.{lane}\tSM:{sample}' {index}/genome {reads} |
    samtools fixmate -m -u - - | samtools sort -o lane.bam
"""
# Without -p, samtools gives the lanes' @PG lines random ids, which no filter removes.
MERGE = """
samtools merge -p -u - {lanes} | samtools markdup - reads.bam
samtools index reads.bam
"""
CALL = """
bcftools mpileup -Ou -f {genome} -r {region} {reads} | bcftools call -mv -Ob -o calls.bcf
"""
GATHER = """
bcftools concat --file-list {parts:file} -Oz -o variants.vcf.gz
bcftools index variants.vcf.gz
"""
# FORERUN_INPUT_LIST leaves out the samples that have failed.
JOIN = """
sed 's|$|/variants.vcf.gz|' "$FORERUN_INPUT_LIST" > samples.txt
bcftools merge --file-list samples.txt -o cohort.vcf
"""
REPORT = """
samtools flagstat {reads} > alignment.txt
bcftools view --samples-file {sample:file} --private {cohort} -o private.vcf
"""


def list_chromosomes(genome: Path) -> list[str]:
    with genome.open() as lines:
        return [line[1:].split()[0] for line in lines if line.startswith(">")]


def add_sample_tasks(job: Job, sample: Sample, index: Task, regions: list[str]) -> tuple[Task, Task]:
    """Return the tasks that produce the sample's alignments and its variants."""
    group = job.create_group(f"samples/{sample.id}")
    lanes = [
        group.add_command(
            f"align/{lane.id}",
            ALIGN,
            sample=sample.id,
            lane=lane.id,
            index=index["bwa"],
            reads=[lane.get_path("fastq_1"), lane.get_path("fastq_2")],
            outputs="lane.bam",
            memory_mb=256,
        )
        for lane in sample.lanes
    ]
    merge = group.add_command("merge", MERGE, lanes=lanes, outputs=["reads.bam", "reads.bam.bai"])
    genome, reads = index["genome.fa"], merge["reads.bam"]
    parts = [
        group.add_command(f"call/{region}", CALL, genome=genome, region=region, reads=reads, outputs="calls.bcf")
        for region in regions
    ]
    outputs = ["variants.vcf.gz", "variants.vcf.gz.csi"]
    return merge, group.add_command("variants", GATHER, parts=parts, outputs=outputs, publish=True)


def build_job(sample_sheet: Path, genome: Path, corrupt_index: bool, filters: list[str]) -> Job:
    samples = read_sample_sheet(sample_sheet, required_columns=["fastq_1", "fastq_2"])
    if len(samples) < 2:
        raise InvalidInputError(f"the joint step needs at least 2 samples, but {sample_sheet} has {len(samples)}")
    job = Job("variant-calling", normalize=filters)
    index = job.add_command(
        "index",
        INDEX,
        genome=genome,
        outputs=["genome.fa", "genome.fa.fai", "bwa"],
        corrupt_attempts=int(corrupt_index),
        audit_delay_ms=1000 if corrupt_index else 0,
    )
    regions = list_chromosomes(genome)
    tasks = {sample.id: add_sample_tasks(job, sample, index, regions) for sample in samples}
    cohort = job.add_command(
        "cohort",
        JOIN,
        inputs=[variants for _, variants in tasks.values()],
        max_failed_inputs=len(samples) - 2,  # bcftools merge needs two files.
        normalize=filters and [*filters, "command-lines"],  # Those name the first sample, and each report copies them.
        outputs="cohort.vcf",
        publish=True,
    )
    for sample_id, (merge, _) in tasks.items():
        job.create_group(f"samples/{sample_id}").add_command(
            "report",
            REPORT,
            sample=sample_id,
            reads=merge["reads.bam"],
            cohort=cohort,
            outputs=["alignment.txt", "private.vcf"],
        )
    return job


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sample_sheet", type=Path)
    parser.add_argument("genome", type=Path)
    parser.add_argument("job_file", type=Path)
    parser.add_argument("--corrupt-index", action="store_true", help="corrupt the index once and delay its audit")
    parser.add_argument("--no-normalize", action="store_true", help="leave the dates in the outputs")
    arguments = parser.parse_args()
    filters = [] if arguments.no_normalize else ["auto"]
    try:
        build_job(arguments.sample_sheet, arguments.genome, arguments.corrupt_index, filters).write(arguments.job_file)
    except (InvalidInputError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
