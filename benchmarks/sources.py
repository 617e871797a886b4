"""Time the submission of a job whose tasks each name one in-place file or S3 object.

python -m benchmarks.sources                        # 40,000 sparse in-place files of 200 MB
python -m benchmarks.sources --s3                   # 40,000 objects on a local SeaweedFS, which has no sparse ones
python -m benchmarks.sources --s3 --prefix --count 100000 --reuse    # one task names all of them
python -m benchmarks.sources --wdl                  # until the workflow's first job is recorded
python -m benchmarks.sources --size 100 --reuse     # also run the job, and time a second one that reuses it
"""

import argparse
import asyncio
import os
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from forerun import Client, File, Job, start_local_cluster
from forerun.client.status.report import Report
from forerun.concurrency import run_for_each
from forerun.s3.client import open_client
from forerun.s3.locations import S3Location
from tests.harness.s3 import run_s3_server

WORKFLOW = """version 1.1
task count { input { File reads } command <<< wc -c < ~{reads} >>> output { File count = stdout() } }
workflow night { input { Array[File] reads } scatter (each in reads) { call count { input: reads = each } } }
"""


class SubmittedError(Exception):
    pass


async def write_objects(bucket: str, count: int) -> None:
    client = await open_client()
    await run_for_each(
        lambda index: client.put_object(S3Location(bucket, f"s{index}"), b"%d" % index), range(count), 32
    )


def create_sources(directory: Path, arguments: argparse.Namespace, stack: ExitStack) -> str:
    """Return their common prefix."""
    if arguments.s3:
        server = stack.enter_context(run_s3_server(directory / "s3"))
        os.environ.update(server.environment)
        bucket = server.create_bucket()
        asyncio.run(write_objects(bucket, arguments.count))
        return f"s3://{bucket}/"
    (directory / "reads").mkdir()
    for index in range(arguments.count):
        (path := directory / f"reads/s{index}").write_text(str(index))
        os.truncate(path, arguments.size)
    return f"{directory}/reads/"


def time_workflow(client: Client, directory: Path, paths: list[str]) -> None:
    from forerun.wdl import run_wdl

    def stop_run(report: Report) -> None:
        print(f"wdl: submit_s={time.perf_counter() - started_at:.1f}")
        client.cancel(report.job_id)
        raise SubmittedError

    (directory / "night.wdl").write_text(WORKFLOW)
    started_at = time.perf_counter()
    with suppress(SubmittedError):
        inputs = {"night.reads": paths}
        run_wdl(directory / "night.wdl", inputs, directory, client=client, in_place=True, on_progress=stop_run)


def time_job(client: Client, path: Path, reuse: list[str], runs_to_end: bool) -> str:
    started_at, cpu_s = time.perf_counter(), time.process_time()
    job_id = client.submit(path, reuse=reuse)
    figures = f"submit_s={time.perf_counter() - started_at:.1f} client_cpu_s={time.process_time() - cpu_s:.1f}"
    if runs_to_end:
        report = client.wait(job_id)
        assert report.state == "succeeded", report.failures
        figures += f" total_s={time.perf_counter() - started_at:.1f} reused_count={report.reused_count}"
    else:
        client.cancel(job_id)
    print(f"{'reuse' if reuse else 'first'}: {figures}", flush=True)
    return job_id


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--count", type=int, default=40_000)
    parser.add_argument("--size", type=int, default=200_000_000, help="of an in-place file, in bytes")
    parser.add_argument("--slots", type=int, default=2, help="of each worker")
    parser.add_argument("--workers", type=int, default=2)
    for name in ("--s3", "--prefix", "--wdl", "--reuse"):
        parser.add_argument(name, action="store_true")
    arguments = parser.parse_args()

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="forerun-sources-")))
        prefix = create_sources(directory, arguments, stack)
        paths = [prefix] if arguments.prefix else [f"{prefix}s{index}" for index in range(arguments.count)]
        job = Job("sources")
        for index, path in enumerate(paths):
            script = "find {reads} -type f | wc -l > count"
            job.add_command(f"s{index}/count", script, reads=File(path, in_place=True), outputs="count")
        job.write(directory / "job.jsonl")
        client = stack.enter_context(start_local_cluster(workers=arguments.workers, slots=arguments.slots))
        job_id = time_job(client, directory / "job.jsonl", [], arguments.reuse)
        if arguments.reuse:
            time_job(client, directory / "job.jsonl", [job_id], True)
        if arguments.wdl:
            time_workflow(client, directory, paths)


if __name__ == "__main__":
    main()
