"""Runs a node with bad memory: python -m tests.faults.faulty_objects ROLE OPTION...

While the file FLAG_NAME exists in its data directory, a worker damages what it sends to the bucket and reads from it,
and a store damages what it reads and takes every object for garbage.
"""

import sys
from pathlib import Path

from forerun.cli.main import main
from forerun.sink.objects import chunks
from forerun.store.objects.garbage import GarbageSelector

FLAG_NAME = "bad-memory"


def install_faults(flag_path, bit_mask):
    upload_chunks, download_range = chunks.upload_chunks, chunks.download_range
    select_garbage = GarbageSelector.select_garbage

    def flip_bit(data):
        return memoryview(bytes([data[0] ^ bit_mask]) + data[1:]) if flag_path.exists() else data

    async def select_everything(selector, owner, names):
        garbage, permanent_names = await select_garbage(selector, owner, names)
        return set(names) if flag_path.exists() else garbage, permanent_names

    chunks.upload_chunks = lambda request, size, data: upload_chunks(request, size, map(flip_bit, data))
    chunks.download_range = lambda request, offset, size, consume: download_range(
        request, offset, size, lambda data: consume(flip_bit(data))
    )
    GarbageSelector.select_garbage = select_everything


if __name__ == "__main__":
    # Two failure domains with the same fault are outside the fault model.
    bit_mask = 2 if "--failure-domain" in sys.argv else 1
    install_faults(Path(sys.argv[sys.argv.index("--data-dir") + 1], FLAG_NAME), bit_mask)
    main()
