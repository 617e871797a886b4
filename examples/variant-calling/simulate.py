"""Generate a small genome, paired reads with known variants, and a sample sheet."""

import argparse
import csv
import gzip
import json
from pathlib import Path
from random import Random

LANE_COUNTS = {"007": 2, "NA 12878": 1, "child": 3}
LATE_LANE_COUNTS = {"mother": 2}
CHROMOSOME_LENGTHS = {"chr1": 12_000, "chr2": 8_000, "chr3": 5_000}
COVERAGE = 40
READ_LENGTH = 100
VARIANTS_PER_CHROMOSOME = 8
VARIANT_MARGIN = 500  # Coverage is low near the ends of a chromosome.
ERROR_RATE = 0.002
COMPLEMENT = str.maketrans("ACGT", "TGCA")


def substitute_base(random: Random, base: str) -> str:
    return random.choice("ACGT".replace(base, ""))


def create_haplotypes(random: Random, sequence: str) -> tuple[list[str], list[tuple[int, str]]]:
    """Return two mutated copies of sequence, and the 1-based position and the new base of each variant."""
    haplotypes = [list(sequence), list(sequence)]
    variants = []
    for index in sorted(random.sample(range(VARIANT_MARGIN, len(sequence) - VARIANT_MARGIN), VARIANTS_PER_CHROMOSOME)):
        base = substitute_base(random, sequence[index])
        for haplotype in random.sample(haplotypes, random.randint(1, 2)):
            haplotype[index] = base
        variants.append((index + 1, base))
    return ["".join(haplotype) for haplotype in haplotypes], variants


def write_reads(random: Random, haplotypes: list[str], coverage: float, lane: int, paths: list[Path]) -> None:
    records: tuple[list[str], list[str]] = ([], [])
    for haplotype in haplotypes:
        for _ in range(int(len(haplotype) * coverage / (4 * READ_LENGTH))):
            length = round(random.gauss(350, 25))
            start = random.randrange(len(haplotype) - length)
            fragment = haplotype[start : start + length]
            for mate_records, strand in zip(records, (fragment, fragment[::-1].translate(COMPLEMENT)), strict=True):
                read = "".join(
                    substitute_base(random, base) if random.random() < ERROR_RATE else base
                    for base in strand[:READ_LENGTH]
                )
                mate_records.append(f"@L{lane}.{len(mate_records)}\n{read}\n+\n{'I' * READ_LENGTH}\n")
    for path, mate_records in zip(paths, records, strict=True):
        path.write_bytes(gzip.compress("".join(mate_records).encode(), 1, mtime=0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="must not exist yet")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--late-sample", action="store_true", help="add a fourth sample; the others do not change")
    arguments = parser.parse_args()
    directory, random = arguments.data_directory, Random(arguments.seed)
    if directory.exists():
        parser.error(f"{directory} already exists")
    directory.mkdir(parents=True)

    genome = {name: "".join(random.choices("ACGT", k=length)) for name, length in CHROMOSOME_LENGTHS.items()}
    (directory / "genome.fa").write_text("".join(f">{name}\n{sequence}\n" for name, sequence in genome.items()))
    lanes: dict[str, list[dict[str, str]]] = {}
    with open(directory / "samples.csv", "w") as sheet_file, open(directory / "truth.tsv", "w") as truth_file:
        sheet = csv.writer(sheet_file, lineterminator="\n")
        sheet.writerow(["sample", "lane", "fastq_1", "fastq_2"])
        for sample, lane_count in (LANE_COUNTS | (LATE_LANE_COUNTS if arguments.late_sample else {})).items():
            haplotypes = []
            for chromosome, sequence in genome.items():
                copies, variants = create_haplotypes(random, sequence)
                haplotypes += copies
                truth_file.writelines(f"{sample}\t{chromosome}\t{position}\t{base}\n" for position, base in variants)
            for lane in range(1, lane_count + 1):
                names = [f"{sample}_L{lane}_R{mate}.fastq.gz" for mate in (1, 2)]
                write_reads(random, haplotypes, COVERAGE / lane_count, lane, [directory / name for name in names])
                sheet.writerow([sample, lane, *names])
                paths = {f"fastq_{mate}": str(directory / name) for mate, name in enumerate(names, 1)}
                lanes.setdefault(sample, []).append({"id": str(lane), **paths})
    samples = [{"name": name, "lanes": each} for name, each in lanes.items()]
    inputs = {"variant_calling.genome": str(directory / "genome.fa"), "variant_calling.samples": samples}
    (directory / "inputs.json").write_text(json.dumps(inputs, indent=2))


if __name__ == "__main__":
    main()
