"""`verify` accepts exactly the published files, with their modes."""

from forerun import verify_ledger
from tests.harness.support import TIMEOUT_S, write_job_file


def test_staged_file_and_added_executable_bit_are_differences(client, tmp_path):
    path = write_job_file(tmp_path / "job.jsonl", [{"id": "s1/call", "synthetic": {}}])
    ledger, directory = tmp_path / "ledger", tmp_path / "out"
    client.export_results(
        client.wait(client.submit(path), timeout_s=TIMEOUT_S).job_id, ledger=ledger, output_directory=directory
    )
    (staging := directory / ".forerun-staging/name").mkdir(parents=True)
    (staging.parent / "lock").touch()
    assert verify_ledger(ledger, directory).passed  # As beside an idle follower.
    (staging / "s2.vcf").touch()
    (directory / "s1/call/output").chmod(0o755)
    assert verify_ledger(ledger, directory).difference_counts == {"extra file": 1, "altered file": 1}


def test_object_that_the_listing_hides_is_verified(client, s3_bucket, tmp_path):
    path, url = (
        write_job_file(tmp_path / "job.jsonl", [{"id": "panel.versions", "synthetic": {}}]),
        f"s3://{s3_bucket}/out",
    )
    job_id = client.wait(client.submit(path), timeout_s=TIMEOUT_S).job_id
    client.export_results(job_id, ledger=tmp_path / "ledger", output_directory=url)
    assert (verification := verify_ledger(tmp_path / "ledger", url)).passed and verification.file_count == 1
