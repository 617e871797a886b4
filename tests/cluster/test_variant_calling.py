"""examples/variant-calling with real bwa, samtools and bcftools."""

import gzip
import json
import re
import subprocess
import sys
from pathlib import Path

from forerun import Client, check_job, verify_ledger
from forerun.wdl import run_wdl
from tests.harness.programs import require_programs
from tests.harness.support import wait_until

EXAMPLE = Path(__file__).parents[2] / "examples" / "variant-calling"

pytestmark = require_programs("bwa", "samtools", "bcftools")


def run_program(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def write_job(data, job_file, *options):
    run_program(sys.executable, EXAMPLE / "pipeline.py", data / "samples.csv", data / "genome.fa", job_file, *options)
    return job_file


def read_tree(root):
    return {path.relative_to(root): path.read_bytes() for path in root.rglob("*") if path.is_file()}


def read_results(root):
    """A VCF file's command lines hold paths. Its index stands for the records that it finds."""

    def read_result(path):
        if path.suffix == ".csi":
            return run_program("bcftools", "view", "-H", path.with_suffix(""), "chr1", "chr2", "chr3")
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        return re.sub(rb"(?m)^##bcftools\w*Command=.*\n", b"", content)

    return {path: read_result(root / path) for path in read_tree(root)}


def list_variants(vcf):
    line_format = r"[%SAMPLE\t%CHROM\t%POS\t%ALT\n]"
    return sorted(run_program("bcftools", "query", "-i", 'GT="alt"', "-f", line_format, vcf).splitlines())


def has_resumed_after_rollback(report):
    return report.audit_failure_count > 0 and report.unverified_count + report.committed_count >= 3


def test_results_equal_a_sequential_run_despite_a_corrupt_index_and_a_killed_worker(start_cluster, tmp_path):
    data, job_file = tmp_path / "data", tmp_path / "job.jsonl"
    run_program(sys.executable, EXAMPLE / "simulate.py", data)
    run_program(EXAMPLE / "sequential.sh", data, tmp_path / "expected")
    write_job(data, job_file, "--corrupt-index")

    cluster = start_cluster(workers=3, slots=1)
    with Client(cluster.directory) as client:
        job_id = client.submit(job_file)
        wait_until(lambda: has_resumed_after_rollback(client.get_report(job_id)))
        cluster.kill_node("worker-0")
        assert client.get_report(job_id).state == "running"
        report = client.wait(job_id, timeout_s=180)
        index = next(client.iterate_results(job_id, published_only=False)).record
        client.export_results(job_id, output_directory=tmp_path / "results")

    assert report.state == "succeeded", report.failures
    assert index.id == "index" and index.attempt >= 2
    assert read_results(tmp_path / "results") == read_results(tmp_path / "expected")
    assert list_variants(tmp_path / "results/cohort/cohort.vcf") == sorted(
        (data / "truth.tsv").read_text().splitlines()
    )


def test_check_finds_the_dated_steps_and_passes_with_normalize(tmp_path):
    run_program(sys.executable, EXAMPLE / "simulate.py", data := tmp_path / "data")

    report = check_job(write_job(data, tmp_path / "job.jsonl", "--no-normalize"))

    dated_steps = ["call/chr1", "call/chr2", "call/chr3", "variants", "cohort", "report"]
    assert {each.step: each.filters for each in report.steps if each.state != "reproducible"} == {
        step: ["vcf"] for step in dated_steps
    }
    assert check_job(write_job(data, tmp_path / "job.jsonl")).passed


def test_wdl_version_finds_the_true_variants(client, tmp_path):
    run_program(sys.executable, EXAMPLE / "simulate.py", data := tmp_path / "data")

    inputs = json.loads((data / "inputs.json").read_text())

    result = run_wdl(EXAMPLE / "pipeline.wdl", inputs, tmp_path, client=client, normalize="auto")

    expected = sorted((data / "truth.tsv").read_text().splitlines())
    assert list_variants(result.outputs["variant_calling.cohort_vcf"]) == expected
    assert set(client.iterate_released_groups(result.job_ids[0])) == {"007", "NA 12878", "child"}


def test_second_night_runs_only_the_repaired_lane_the_late_sample_and_their_descendants(client, tmp_path):
    first_data, second_data = tmp_path / "first", tmp_path / "second"
    run_program(sys.executable, EXAMPLE / "simulate.py", first_data)
    run_program("truncate", "--size", "5000", first_data / "child_L2_R1.fastq.gz")
    first = client.wait(client.submit(write_job(first_data, tmp_path / "first.jsonl")), timeout_s=180)
    assert (first.state, first.omitted_inputs) == ("failed", {"cohort": ["samples/child/variants"]})
    assert "unexpected end of file" in client.get_logs(first.job_id, "samples/child/align/2").stderr
    assert set(client.iterate_released_groups(first.job_id)) == {"samples/007", "samples/NA 12878"}
    client.export_group(first.job_id, "samples/007", ro_crate=tmp_path / "crate")
    verification = verify_ledger(tmp_path / "crate/ledger.jsonl", tmp_path / "crate/results")
    assert verification.passed and verification.omitting_count == 1
    assert not any(b"child" in content or b"NA 12878" in content for content in read_tree(tmp_path / "crate").values())

    run_program(sys.executable, EXAMPLE / "simulate.py", second_data, "--late-sample")
    job_id = client.submit(write_job(second_data, tmp_path / "second.jsonl"), reuse=[first.job_id])
    second = client.wait(job_id, timeout_s=180)
    assert second.state == "succeeded", second.failures
    client.delete(first.job_id)
    results = client.iterate_results(job_id, published_only=False)
    reused_ids = {result.id for result in results if result.record.reused_from == first.job_id}
    assert {"index", "samples/007/variants", "samples/child/align/1", "samples/child/align/3"} <= reused_ids
    assert second.reused_count == len(reused_ids) == first.committed_count - 3  # The cohort and two reports change.
    client.export_results(job_id, ledger=tmp_path / "ledger.jsonl", output_directory=tmp_path / "results")
    assert verify_ledger(tmp_path / "ledger.jsonl", tmp_path / "results").passed
    run_program(EXAMPLE / "sequential.sh", second_data, tmp_path / "expected")
    assert read_results(tmp_path / "results") == read_results(tmp_path / "expected")
