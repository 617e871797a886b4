"""Reads logs in other processes, because decoding 2 million commit records holds the GIL for about 3 seconds."""

import asyncio
import os
import pickle
import subprocess
import sys
from tempfile import TemporaryFile

from forerun.client.reuse.log_columns import LogColumns, read_columns
from forerun.config import ClusterConfig
from forerun.errors import ForerunError
from forerun.sink.client import SinkClient


async def read_columns_in_process(sink: SinkClient, job_id: str, digests: list[bytes]) -> LogColumns:
    """Like read_columns."""
    with TemporaryFile() as request, TemporaryFile() as reply:
        pickle.dump((sink.config, job_id, digests), request)
        request.seek(0)
        with subprocess.Popen(
            [sys.executable, "-P", "-m", __spec__.name],
            stdin=request,
            stdout=reply,
            env={**os.environ, "PYTHONPATH": os.pathsep.join(map(str, sys.path))},
            process_group=0,  # Ctrl-C reaches only the parent.
        ) as process:
            try:
                if status := await asyncio.to_thread(process.wait):
                    raise ForerunError(f"the process that reads the logs of job {job_id!r} ended with status {status}")
            finally:
                process.kill()
        reply.seek(0)
        result: LogColumns | ForerunError = await asyncio.to_thread(pickle.load, reply)
    if isinstance(result, ForerunError):
        raise result
    return result


async def _serve_request(config: ClusterConfig, job_id: str, digests: list[bytes]) -> LogColumns | ForerunError:
    try:
        async with SinkClient(config) as sink:
            return await read_columns(sink, job_id, digests)
    except ForerunError as error:
        return error


if __name__ == "__main__":
    pickle.dump(asyncio.run(_serve_request(*pickle.load(sys.stdin.buffer))), sys.stdout.buffer, pickle.HIGHEST_PROTOCOL)
