version 1.1

# The analysis of pipeline.py. The task `index` sizes the scatter over the genome's regions.

struct Lane {
  String id
  File fastq_1
  File fastq_2
}

struct Sample {
  String name
  Array[Lane] lanes
}

task index {
  input {
    File genome
  }
  command <<<
    set -euo pipefail
    cp '~{genome}' genome.fa
    samtools faidx genome.fa
    bwa index genome.fa
    cut -f 1 genome.fa.fai > regions.txt
  >>>
  output {
    File fasta = "genome.fa"
    File fasta_index = "genome.fa.fai"
    Array[File] bwa_index = prefix("genome.fa.", ["amb", "ann", "bwt", "pac", "sa"])
    Array[String] regions = read_lines("regions.txt")
  }
}

task align {
  input {
    String sample_name
    Lane lane
    File fasta
    Array[File] bwa_index
  }
  command <<<
    set -euo pipefail
    bwa mem -R '@RG\tID:~{sample_name}.~{lane.id}\tSM:~{sample_name}' \
      '~{fasta}' '~{lane.fastq_1}' '~{lane.fastq_2}' | samtools fixmate -m -u - - | samtools sort -o lane.bam
  >>>
  output {
    File bam = "lane.bam"
  }
}

task merge {
  input {
    Array[File] lanes
  }
  command <<<
    set -euo pipefail
    samtools merge -p -u - ~{sep(" ", squote(lanes))} | samtools markdup - reads.bam
    samtools index reads.bam
  >>>
  output {
    File bam = "reads.bam"
    File bam_index = "reads.bam.bai"
  }
}

task call_region {
  input {
    String region
    File bam
    File bam_index
    File fasta
    File fasta_index
  }
  command <<<
    set -euo pipefail
    bcftools mpileup -Ou -f '~{fasta}' -r '~{region}' '~{bam}' |
      bcftools call -mv -Ob -o region.bcf
  >>>
  output {
    File calls = "region.bcf"
  }
}

task concatenate {
  input {
    Array[File] parts
  }
  command <<<
    set -euo pipefail
    bcftools concat -Oz -o variants.vcf.gz --file-list '~{write_lines(parts)}'
    bcftools index variants.vcf.gz
  >>>
  output {
    File vcf = "variants.vcf.gz"
    File vcf_index = "variants.vcf.gz.csi"
  }
}

task merge_cohort {
  input {
    Array[File] vcfs
    Array[File] vcf_indexes
  }
  command <<<
    bcftools merge --file-list '~{write_lines(vcfs)}' -o cohort.vcf
  >>>
  output {
    File vcf = "cohort.vcf"
  }
}

workflow variant_calling {
  input {
    File genome
    Array[Sample] samples
  }
  call index { input: genome }
  scatter (sample in samples) {
    scatter (lane in sample.lanes) {
      call align { input: sample_name = sample.name, lane, fasta = index.fasta, bwa_index = index.bwa_index }
    }
    call merge { input: lanes = align.bam }
    scatter (region in index.regions) {
      call call_region {
        input: region, bam = merge.bam, bam_index = merge.bam_index, fasta = index.fasta, fasta_index = index.fasta_index
      }
    }
    call concatenate { input: parts = call_region.calls }
  }
  call merge_cohort { input: vcfs = concatenate.vcf, vcf_indexes = concatenate.vcf_index }
  output {
    Array[File] sample_vcfs = concatenate.vcf
    File cohort_vcf = merge_cohort.vcf
  }
}
