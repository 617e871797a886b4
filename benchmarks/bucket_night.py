"""Turns a night of run.py into one from a bucket to a bucket. The AWS variables give the endpoint and credentials."""

import asyncio
import json
import time
from contextlib import closing
from pathlib import Path

from forerun import Client, verify_ledger
from forerun.concurrency import run_for_each
from forerun.s3.client import open_client
from forerun.s3.locations import S3Location, parse_location

CONCURRENT_UPLOADS = 16


def upload_sources(job_file: Path, url: str, directory: Path) -> Path:
    """Upload the in-place files of job_file below url. Return a job file in directory that names those objects."""
    locations: dict[Path, S3Location] = {}
    with job_file.open() as lines, (result := directory / job_file.name).open("w") as output:
        for task in map(json.loads, lines):
            for name, file in task.get("files", {}).items():
                location = locations[job_file.parent / file["path"]] = parse_location(url).join(file["path"])
                task["files"][name] = str(location)
            output.write(json.dumps(task) + "\n")

    async def upload_files() -> None:
        async def upload_file(path: Path) -> None:
            await client.put_object(locations[path], await asyncio.to_thread(path.read_bytes))

        with closing(await open_client()) as client:
            await run_for_each(upload_file, locations, CONCURRENT_UPLOADS)

    asyncio.run(upload_files())
    return result


def measure_export(client: Client, job_id: str, url: str) -> dict[str, float]:
    """Export the job's files and ledger below url, verify them there, and return the durations."""
    started_at = time.monotonic()
    client.export_results(job_id, output_directory=f"{url}/files", ledger=f"{url}/ledger.jsonl")
    exported_at = time.monotonic()
    verification = verify_ledger(f"{url}/ledger.jsonl", f"{url}/files")
    assert verification.passed, verification.differences
    return {"bucket_export_s": round(exported_at - started_at, 2), "verify_s": round(time.monotonic() - exported_at, 2)}
