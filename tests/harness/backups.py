"""Reads backups as a restore does."""

from forerun.sink.backup_directory import BackupDirectory
from forerun.sink.backup_job import JobArchive, read_saved_job


async def open_saved_jobs(root):
    """Return each SavedJob of the last backup in root, with its JobArchive."""
    archive = BackupDirectory(root)
    index = await archive.read_index((await archive.list_numbers())[-1])
    return [(await read_saved_job(archive, digest), await JobArchive.open(archive, job)) for job, digest in index]


async def load_saved_jobs(root):
    """Return each SavedJob of the last backup in root, its logs, and the intact blobs that those refer to."""
    jobs = []
    for saved, archive in await open_saved_jobs(root):
        metadata, files, retained = await archive.list_job_blobs(saved.job, logs := await archive.load_logs(saved))
        optional = set(filter(retained.is_optional, retained.partitions))
        digests = metadata | files | (retained.partitions.keys() - optional) | await archive.select_present(optional)
        assert not await archive.select_damaged(digests)
        jobs.append((saved, logs, digests))
    return jobs


async def has_intact_blobs(root, *digests):
    for _, archive in await open_saved_jobs(root):
        digests = await archive.select_damaged(digests)
    return not digests


async def list_saved_digests(root):
    """Return the digests of all packed and loose blobs."""
    packed = {digest for _, archive in await open_saved_jobs(root) for digest in archive.packs.sizes}
    return packed | {bytes.fromhex(path.name) for path in root.glob("blobs/*/*")}


async def unpack_blobs(root):
    """Give a backup the layout of the releases without packs."""
    for _, archive in await open_saved_jobs(root):
        for data in await archive.read_blobs(archive.packs.sizes):
            await BackupDirectory(root).write_blob(data)
    for path in root.glob("packs/*/*"):
        path.unlink()
