"""Random combinations of an encrypted bucket's faults with reuse, backups, deletions and replaced stores."""

import random
from contextlib import suppress
from hashlib import sha256

import pytest

from forerun import ClusterUnavailableError, InvalidInputError
from tests.cluster.test_s3_checks import flip_stored_bit
from tests.harness.objects import BucketView, create_content, create_producer
from tests.harness.support import TIMEOUT_S, wait_until, write_job_file


class BucketHistory:
    """Each step leaves every job intact and backed up."""

    def __init__(self, cluster, view, seed):
        self.labels = {}  # By job id.
        self._cluster, self._client, self._view, self._random = cluster, cluster.observer, view, random.Random(seed)
        self._url = f"s3://{view.server.create_bucket()}"
        self._job_count = 0

    def submit_job(self):
        self._job_count += 1
        job_id, reuse = f"job{self._job_count}", self._random.sample(sorted(self.labels), min(1, len(self.labels)))
        labels = [*(label for each in reuse for label in self.labels[each][-2:]), f"sample{self._job_count}"]
        path = write_job_file(self._cluster.directory / "job.jsonl", list(map(create_producer, labels)))
        self._client.submit(path, job_id=job_id, reuse=reuse)
        assert self._client.wait(job_id, timeout_s=TIMEOUT_S).state == "succeeded"
        self.labels[job_id] = labels
        self._client.backup(f"{self._url}/backup")

    def lose_objects(self):
        self._damage_objects(lambda server, bucket, key: server.client.delete_object(Bucket=bucket, Key=key))

    def flip_objects(self):
        self._damage_objects(flip_stored_bit)

    def delete_job(self):
        self.submit_job()
        self._client.delete(job_id := self._random.choice(sorted(self.labels)[:-1]))
        del self.labels[job_id]

    def replace_stores(self):
        for name in self._cluster.stores:
            with self._cluster.keep_killed(name):
                self._cluster.replace_disk(name, None)
            self._cluster.wait_until_ready()

    def check_exports(self, prefix, is_complete=True):
        bucket = self._url.removeprefix("s3://")
        for job_id, labels in self.labels.items():
            with suppress(*() if is_complete else [ClusterUnavailableError]):
                self._client.export_results(job_id, output_directory=f"{self._url}/{prefix}/{job_id}")
            keys = self._view.server.list_keys(bucket, f"{prefix}/{job_id}/")
            assert all(self._view.server.read_object(bucket, key) == create_content(key.split("/")[2]) for key in keys)
            assert len(keys) == len(labels) or not is_complete

    def _damage_objects(self, damage_object):
        """Whatever succeeds between the damage and the restore must have the right bytes."""
        label = self.labels[self._random.choice(sorted(self.labels))][-1]
        for key, name in self._view.list_objects().items():
            if name.digest == sha256(create_content(label)).digest():
                damage_object(self._view.server, self._view.name, key)
        self.check_exports(f"damaged{self._random.random()}", is_complete=False)
        with suppress(InvalidInputError):
            self.submit_job()
        self._client.restore(f"{self._url}/backup", job_ids=list(self.labels))


@pytest.mark.parametrize("seed", [1])
def test_every_job_stays_intact(open_cluster, s3_server, s3_bucket, seed):
    rules = {"Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}}]}
    s3_server.client.put_bucket_encryption(Bucket=s3_bucket, ServerSideEncryptionConfiguration=rules)
    view = BucketView(s3_server, s3_bucket)
    with open_cluster(worker_count=2, scheduler_count=1, bucket=view.url) as cluster:
        (history := BucketHistory(cluster, view, seed)).submit_job()
        steps = [history.lose_objects, history.flip_objects, history.delete_job] * 2
        for step in [*random.Random(seed).sample(steps, len(steps)), history.replace_stores]:
            step()
        history.check_exports("final")
        for job_id in history.labels:
            cluster.observer.delete(job_id)
        wait_until(view.has_exactly)
