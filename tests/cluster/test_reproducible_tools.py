"""`normalize` on a cluster: with the real tools of docs/reproducible-outputs.md, in the ledger, and for reuse."""

import subprocess
import sys
from pathlib import Path

import pytest

from forerun import InvalidInputError, Job, verify_ledger
from forerun.normalize.names import AUTO_FILTERS, FILTER_VERSIONS
from tests.harness.programs import SYSTEM_PATH, require_programs

ROOT = Path(__file__).parents[2]
TIMEOUT_S = 300
TIME_ZONES = {"east": "EAST-14", "west": "WEST+12"}  # They are 26 hours apart, so their dates always differ.
DATED_VCF = r"printf '##fileformat=VCFv4.2\n##fileDate=%s\n#CHROM\n' $(date +%N) > out"
# The programs, the script, and one that must succeed on its outputs.
TOOLS = {
    "fastqc": (
        ["fastqc", "unzip"],
        "fastqc --quiet -o out reads.fq.gz",
        "unzip -q reads_fastqc.zip; cmp reads_fastqc.html reads_fastqc/fastqc_report.html",
    ),
    "picard": (
        ["PicardCommandLine"],
        "PicardCommandLine MarkDuplicates -I reads.bam -O out/x.bam -M out/metrics --TMP_DIR $(mktemp -d) "
        "--CREATE_INDEX true --CREATE_MD5_FILE true",
        "PicardCommandLine CompareMetrics -I metrics -I metrics; [[ $(md5sum x.bam) = $(cat x.bam.md5)* ]]; "
        "PicardCommandLine ValidateSamFile -I x.bam --INDEX_VALIDATION_STRINGENCY EXHAUSTIVE --IGNORE_WARNINGS true "
        "--IGNORE MISSING_PLATFORM_VALUE",
    ),
    "cutadapt": (
        ["cutadapt"],
        "cutadapt -a AGATCGGAAGAGC -o out/trimmed.fq.gz reads.fq.gz > out/log",
        "grep 'Total reads processed' log",
    ),
    "freebayes": (
        ["freebayes", "bcftools", "tabix"],
        "freebayes -f genome/ref.fa reads.bam | bcftools norm -f genome/ref.fa -Oz -o out/x.vcf.gz; tabix out/x.vcf.gz",
        "cmp <(tabix x.vcf.gz $(tabix -l x.vcf.gz)) <(bcftools view -H x.vcf.gz)",
    ),
    "multiqc": (
        ["multiqc"],
        "multiqc --quiet --cl-config 'no_version_check: true' -o out reports",
        "python3 -m json.tool multiqc_data/multiqc_data.json | grep raw_total_sequences",
    ),
}


def run_script(script, directory):
    environment = {"PATH": SYSTEM_PATH, "PYTHON": sys.executable}
    result = subprocess.run(["bash", "-ec", script], cwd=directory, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.fixture(scope="module")
def input_files(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tools")
    script = (ROOT / "tests/differential/create_data.sh").read_text()
    run_script(f"{script}\ncd {directory}/data; mkdir reports; samtools stats a.bam > reports/a.stats", directory)
    names = {"reads.fq.gz": "r1.fq.gz", "reads.bam": "a.bam", "genome": "genome", "reports": "reports"}
    return {name: directory / "data" / source for name, source in names.items()}


@pytest.mark.parametrize(
    "tool", [pytest.param(name, marks=require_programs("bwa", "samtools", *each[0])) for name, each in TOOLS.items()]
)
def test_unedited_tool_gives_equal_and_valid_outputs_on_different_dates(client, input_files, tmp_path, tool):
    _, script, validation = TOOLS[tool]
    job = Job(normalize=["auto"])
    for name, zone in TIME_ZONES.items():
        job.add_command(name, f"mkdir out; {script}", outputs="out", files=input_files, environment={"TZ": zone})

    report = client.wait(client.submit(job), timeout_s=TIMEOUT_S)

    assert (report.failures, report.audit_failure_count) == ([], 0)
    east, west = client.iterate_results(report.job_id, follow=False)
    assert east.record.files == west.record.files
    client.export_results(report.job_id, output_directory=tmp_path)
    run_script(validation, tmp_path / "east/out")


def build_job(header_filters, task_filters, file):
    job = Job(normalize=header_filters)
    job.add_command("header", DATED_VCF, outputs="out", files={"file": file})
    job.add_command("own", DATED_VCF, outputs="out", files={"file": file}, normalize=task_filters)
    job.add_command("none", DATED_VCF.replace("+%N", "+7"), outputs="out", files={"file": file}, normalize=[])
    return job


def test_ledger_names_the_filters_and_reuse_compares_their_versions(client, tmp_path, monkeypatch):
    (file := tmp_path / "file").touch()
    report = client.wait(client.submit(build_job("auto", "vcf", file)), timeout_s=TIMEOUT_S)

    assert (report.state, report.audit_failure_count) == ("succeeded", 0)
    results = {each.id: (each.record.tools.filters, each.read_text()) for each in client.iterate_results(report.job_id)}
    assert results == {
        "header": (dict.fromkeys(AUTO_FILTERS, 1), "##fileformat=VCFv4.2\n##fileDate=20000101\n#CHROM\n"),
        "own": ({"vcf": 1}, "##fileformat=VCFv4.2\n##fileDate=20000101\n#CHROM\n"),
        "none": ({}, "##fileformat=VCFv4.2\n##fileDate=7\n#CHROM\n"),
    }
    client.export_results(report.job_id, ledger=tmp_path / "ledger", output_directory=tmp_path / "results")
    assert verify_ledger(tmp_path / "ledger", tmp_path / "results").passed

    def list_changed_tasks(*filters):
        reasons = client.preview_reuse(build_job(*filters, file), report.job_id).reasons
        return {each.reason: each.examples for each in reasons}

    assert list_changed_tasks(sorted(AUTO_FILTERS), ["vcf", "vcf"]) == {}
    assert list_changed_tasks("auto", ["vcf", "sam"]) == {"filters": ["own"]}
    monkeypatch.setitem(FILTER_VERSIONS, "zip", 2)
    assert list_changed_tasks("auto", "vcf") == {"filters": ["header"]}


def test_unknown_filter_is_refused(tmp_path):
    (file := tmp_path / "file").touch()
    for filters, prefix in (("bam", "vcf"), "line 1"), (("vcf", "bam"), "line 3: task 'own'"):
        with pytest.raises(InvalidInputError, match=f"{prefix}: normalize: unknown filter 'bam'; expected one of"):
            build_job(*filters, file).compile()
