#!/usr/bin/env bash
# The analysis of pipeline.py as a plain script, for comparison. Usage: sequential.sh DATA_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail
data=$(realpath "$1")
output=$(realpath "$2")
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$scratch"

cp "$data/genome.fa" .
samtools faidx genome.fa
bwa index genome.fa

samples=()
while IFS=, read -r sample lane fastq_1 fastq_2; do
  [[ -d $sample ]] || samples+=("$sample")
  mkdir -p "$sample" "$output/samples/$sample"/{variants,report}
  bwa mem -R "@RG\tID:$sample.$lane\tSM:$sample" genome.fa "$data/$fastq_1" "$data/$fastq_2" |
    samtools fixmate -m -u - - | samtools sort -o "$sample/lane-$lane.bam"
done < <(tail -n +2 "$data/samples.csv")

# bcftools copies the genome's path into the VCF header, so this is the path that the tasks use.
mkdir -p inputs/index
cp genome.fa genome.fa.fai inputs/index

variant_files=()
for sample in "${samples[@]}"; do
  samtools merge -u - "$sample"/lane-*.bam | samtools markdup - "$sample/reads.bam"
  samtools index "$sample/reads.bam"
  parts=()
  for region in $(cut -f 1 genome.fa.fai); do
    parts+=("$sample/$region.bcf")
    bcftools mpileup -Ou -f inputs/index/genome.fa -r "$region" "$sample/reads.bam" |
      bcftools call -mv -Ob -o "${parts[-1]}"
  done
  variant_files+=("$output/samples/$sample/variants/variants.vcf.gz")
  bcftools concat -Oz -o "${variant_files[-1]}" "${parts[@]}"
  bcftools index --force "${variant_files[-1]}"
done

mkdir -p "$output/cohort"
bcftools merge "${variant_files[@]}" -o "$output/cohort/cohort.vcf"
for sample in "${samples[@]}"; do
  report=$output/samples/$sample/report
  samtools flagstat "$sample/reads.bam" >"$report/alignment.txt"
  bcftools view --samples "$sample" --private "$output/cohort/cohort.vcf" -o "$report/private.vcf"
done
