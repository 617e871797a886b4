import pytest
from msgspec import json

from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import compile_blocks
from forerun.job.compile.parser_pool import MIN_PARALLEL_CHUNK_COUNT
from tests.harness.support import wait_until
from tests.unit.job.support import create_task, decode_tasks

OBJECT_COUNT = 12


@pytest.fixture
def blocks(s3_server, s3_bucket, monkeypatch):
    """One line for each object, and then enough blocks for the parser to look ahead."""
    monkeypatch.setattr("forerun.job.compile.objects._URLS_PER_BATCH", 4)
    monkeypatch.setattr("forerun.job.compile.objects.get_core_count", lambda: 2)
    monkeypatch.setattr("forerun.job.compile.parser_pool.get_core_count", lambda: 1)
    lines = []
    for index in range(OBJECT_COUNT):
        s3_server.write_object(s3_bucket, f"s{index}", bytes(index))
        lines.append(create_task(f"t{index}", command="true", files={"reads": f"s3://{s3_bucket}/s{index}"}))
    return [json.encode(line) + b"\n" for line in lines] + [b"\n"] * MIN_PARALLEL_CHUNK_COUNT


def test_objects_are_looked_up_before_the_last_line_is_read(blocks, s3_proxy, tmp_path):
    def iterate_blocks():
        yield from blocks
        wait_until(lambda: sum(each.method == "HEAD" and bool(each.key) for each in s3_proxy.requests) > 4)

    tasks = decode_tasks(compile_blocks(iterate_blocks(), tmp_path, 1))

    assert [tasks[f"t{index}"].spec.files[0].size for index in range(OBJECT_COUNT)] == list(range(OBJECT_COUNT))
    assert sum(each.method == "HEAD" and bool(each.key) for each in s3_proxy.requests) == OBJECT_COUNT


@pytest.mark.parametrize("index", [0, 5, OBJECT_COUNT - 1])
def test_missing_object_is_reported_with_its_line_after_any_invalid_line(blocks, s3_server, s3_bucket, tmp_path, index):
    s3_server.client.delete_object(Bucket=s3_bucket, Key=f"s{index}")
    with pytest.raises(InvalidInputError, match=rf"line {index + 1}: task 't{index}': files: .*404"):
        compile_blocks(blocks, tmp_path, 1)
    with pytest.raises(InvalidInputError, match=f"line {len(blocks) + 1}: expected one JSON object"):
        compile_blocks([*blocks, b"{\n"], tmp_path, 1)
