"""Reads the manifests of a job: that of its first submission, and one for each append."""

from collections import ChainMap

from msgspec.structs import replace

from forerun.job.format.manifest import MANIFEST_FORMAT, AppendList, JobManifest
from forerun.job.format.spec import decode_settings, encode_settings
from forerun.sink.list_parts import read_append_parts
from forerun.sink.records import JobRecord
from forerun.sink.retained import BlobLoader


async def read_append_list(job: JobRecord, read_blobs: BlobLoader) -> AppendList:
    parts = await read_append_parts(job, read_blobs)
    return AppendList(
        [digest for part in parts for digest in part.manifest_digests],
        [index for part in parts for index in part.first_partitions],
        [start for part in parts for start in part.partition_starts],
    )


async def list_manifest_digests(job: JobRecord, read_blobs: BlobLoader) -> list[bytes]:
    return [job.manifest_digest, *(await read_append_list(job, read_blobs)).manifest_digests]


async def read_manifests(job: JobRecord, read_blobs: BlobLoader) -> list[JobManifest]:
    return list(map(MANIFEST_FORMAT.decode, await read_blobs(await list_manifest_digests(job, read_blobs))))


def list_partition_starts(manifests: list[JobManifest]) -> list[int]:
    return [0, *(end for manifest in manifests for end in manifest.partition_starts[1:])]


def merge_manifests(manifests: list[JobManifest]) -> JobManifest:
    """Return the graphs, names, steps and settings of a job as if it had been submitted at once."""
    if len(manifests) == 1:
        return manifests[0]
    all_settings = list(map(decode_settings, dict.fromkeys(each.settings for each in manifests)))
    settings = replace(
        all_settings[0],
        task_mounts=sorted({path for each in all_settings for path in each.task_mounts}),
        # The first tag of an image wins, because an append must change no earlier ledger line.
        image_summaries=dict(ChainMap(*(each.image_summaries for each in all_settings))),
    )
    return replace(
        manifests[0],
        partition_starts=list_partition_starts(manifests),
        graph_digests=[digest for each in manifests for digest in each.graph_digests],
        names_digests=[digest for each in manifests for digest in each.names_digests],
        settings=encode_settings(settings),
        step_names=manifests[-1].step_names,
    )
