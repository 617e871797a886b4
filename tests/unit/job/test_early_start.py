"""Which tasks the compiler offers for an early start."""

from msgspec import json

from forerun.job.compile.compiler import MIN_EARLY_START_CHUNK_COUNT, Listeners, compile_blocks
from forerun.job.format.codec import decode_graph
from forerun.job.format.reader import CHUNK_BYTES, split_blocks

SOURCE = {"id": "source", "synthetic": {}, "cpus": 2, "memory_mb": 100}
PADDING = (b" " * (CHUNK_BYTES - 1) + b"\n") * MIN_EARLY_START_CHUNK_COUNT


def compile_with_sources(lines, base_directory, padding=PADDING):
    calls = []
    blocks = split_blocks(json.Encoder().encode_lines(lines) + padding)
    return compile_blocks(blocks, base_directory, 1, Listeners(on_sources=lambda *call: calls.append(call))), calls


def test_only_synthetic_sources_are_offered_and_as_the_job_will_have_them(tmp_path):
    (tmp_path / "reads").touch()
    lines = [
        {"job": {"environment": {"MODE": "strict"}}},
        SOURCE,
        {"id": "consumer", "synthetic": {}, "inputs": ["source"]},
        {"id": "command", "command": "true"},
        {"id": "download", "command": "true", "network": True},
        {"id": "reader", "command": "true", "files": {"reads": "reads"}},
    ]
    compiled, [(settings, [task])] = compile_with_sources(lines, tmp_path)
    assert (settings, task.cpus, task.memory_mb) == (compiled.manifest.settings, 2, 100)
    assert decode_graph(compiled.blobs[compiled.manifest.graph_digests[0]]).specs.startswith(task.spec)


def test_a_small_job_offers_nothing(tmp_path):
    assert compile_with_sources([SOURCE], tmp_path, b"")[1] == []
