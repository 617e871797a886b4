"""Inspects the objects of a cluster in an S3Server, and builds tasks whose outputs are large enough to be objects."""

from collections import Counter
from hashlib import sha256

from forerun.sink.objects.names import MIN_OBJECT_BYTES, RECEIPT_NAME, try_parse_name
from tests.harness.support import find_paths

PREFIX = "lab/forerun"
SIZE = MIN_OBJECT_BYTES + 1000


def create_content(label, size=SIZE):
    line = f"{label}\n".encode()
    return (line * (size // len(line) + 1))[:size]


def create_producer(label, size=SIZE, **fields):
    """Return a task whose file `output` has create_content(label, size)."""
    command = f"head -c {size} < <(yes {label}) > output"
    return {"id": label, "command": command, "outputs": ["output"], **fields}


def count_by_owner(keys):
    return Counter(key.rpartition("/")[0] for key in keys)


def _parse_keys(keys):
    object_keys = [key for key in keys if not key.endswith(RECEIPT_NAME)]
    return {key: try_parse_name(key.split("/", 3)[3].rpartition(".")[0]) for key in object_keys}


class BucketView:
    def __init__(self, server, bucket):
        self.url = f"s3://{bucket}/{PREFIX}"
        self.server = server
        self.name = bucket

    def list_objects(self):
        """Return the ParsedName for each key."""
        return _parse_keys(self.server.list_keys(self.name))

    def count_kinds(self):
        return Counter(each.origin.kind for each in self.list_objects().values())

    def has_exactly(self, *contents):
        """Return whether the bucket has one object for each of contents, and nothing else but their receipts."""
        keys = self.server.list_keys(self.name)  # Once: a deletion between two listings would hide a lone receipt.
        if any(count == 1 and f"{prefix}/{RECEIPT_NAME}" in keys for prefix, count in count_by_owner(keys).items()):
            return False
        digests = [each and each.digest for each in _parse_keys(keys).values()]
        return Counter(digests) == Counter(sha256(content).digest() for content in contents)


def list_large_store_files(directory):
    """Return the blobs and checkpoints of the stores under directory that should have been objects."""
    paths = find_paths(directory, f"data/store-*/**/{'[0-9a-f]' * 64}")
    return [path for path in paths if path.stat().st_size >= MIN_OBJECT_BYTES]
