"""`restore` brings back the deleted files of a job that has continued since its backup."""

import pytest

from forerun import Client, InvalidInputError
from tests.harness.support import TIMEOUT_S, wait_until, write_job_file


def test_later_state_gets_its_files_back_if_the_backup_has_all(start_cluster, tmp_path):
    def submit_task(task_id, **keywords):
        task = {"id": task_id, "synthetic": {"output_bytes": 100_000}}
        client.submit(write_job_file(tmp_path / "job.jsonl", [task]), **keywords)

    with Client(start_cluster(workers=2, schedulers=1).directory) as client:
        for job_id in "closed", "extended":
            submit_task(job_id, job_id=job_id, open=True)
            wait_until(lambda job_id=job_id: client.get_report(job_id).committed_count)
        expected = [each.read_bytes() for each in client.iterate_results("closed", follow=False)]
        client.backup(tmp_path / "backup")
        submit_task("later", append="extended")
        for job_id in "closed", "extended":
            client.close_job(job_id)
            client.wait(job_id, timeout_s=TIMEOUT_S)
            client.delete(job_id, files_only=True)

        assert [client.restore(tmp_path / "backup", job_ids="closed").unchanged_count for _ in range(2)] == [0, 1]
        assert client.get_report("closed").state == "succeeded"
        assert [each.read_bytes() for each in client.iterate_results("closed")] == expected
        with pytest.raises(InvalidInputError, match="lacks 1 that it got after this backup"):
            client.restore(tmp_path / "backup", job_ids="extended")
        assert client.get_report("extended").committed_count == 2

        # An interrupted restore must not upload to the bucket of the job that it replaces.
        bucket_keys = {client._get_job("closed").bucket_key}
        for _ in range(2):
            client.delete("closed", files_only=True)
            client.restore(tmp_path / "backup", job_ids="closed")
            bucket_keys.add(client._get_job("closed").bucket_key)
        assert len(bucket_keys) == 3
