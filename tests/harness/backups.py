"""Reads backups as a restore does."""

from forerun.sink.backup_directory import BackupDirectory


async def load_saved_jobs(root):
    """Return each SavedJob of the last backup in root, its logs, and the intact blobs that those refer to."""
    archive, jobs = BackupDirectory(root), []
    for _, digest in await archive.read_index((await archive.list_numbers())[-1]):
        saved, logs = await archive.load_logs(digest)
        metadata, files, retained = await archive.list_job_blobs(saved.image.assignment.job, logs)
        optional = set(filter(retained.is_optional, retained.partitions))
        digests = metadata | files | (retained.partitions.keys() - optional) | await archive.select_present(optional)
        assert not await archive.select_damaged(digests)
        jobs.append((saved, logs, digests))
    return jobs


async def has_intact_blobs(root, *digests):
    return not await BackupDirectory(root).select_damaged(digests)
