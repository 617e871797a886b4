"""An external directory is one manifest, whatever the number of tasks that name it."""

import os
import random
from hashlib import sha256

import pytest
from msgspec import msgpack, structs

from forerun.errors import InvalidInputError
from forerun.job.compile import external_files
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.directories import resolve_directory, resolve_mtimes
from forerun.job.format.spec import CommandSpec, ExternalDirectory, ExternalFile
from tests.unit.job.support import create_task, decode_tasks


def write_directory(path, file_count):
    (path / "sub").mkdir(parents=True)
    (path / "empty").mkdir()
    (path / "link").symlink_to("sub")
    paths = [path / ("sub" if index % 2 else "") / f"{index}.txt" for index in range(file_count)]
    for index, file in enumerate(paths):
        file.write_text(f"{index}\n")
        os.utime(file, (index, index))
    return paths


def compile_commands(directory, *declarations, **fields):
    tasks = [create_task(f"t{index}", command="true", files=each, **fields) for index, each in enumerate(declarations)]
    return compile_tasks(tasks, base_directory=directory)


def expand_specs(job):
    for task in decode_tasks(job).values():
        manifests = [resolve_directory(each, job.blobs[each.digest]) for each in task.spec.directories]
        files = sorted((file for each in (task.spec, *manifests) for file in each.files), key=lambda file: file.name)
        mtimes_ns = dict(item for each in (task.spec, *manifests) for item in each.mtimes_ns.items())
        yield structs.replace(task.spec, files=files, mtimes_ns=mtimes_ns)


def test_tasks_share_one_manifest(tmp_path):
    write_directory(tmp_path / "panel", 500)
    for index in range(50):
        for path in write_directory(tmp_path / f"sample{index}", 20):
            os.utime(path, (index + 0.5, index + 0.5))
    job = compile_commands(tmp_path, *({f"p{index}": "panel", "s": f"sample{index}"} for index in range(50)))
    specs = [task.spec for task in decode_tasks(job).values()]
    assert not any(spec.files for spec in specs)
    (digest,) = {spec.directories[0].digest for spec in specs}
    assert digest in job.manifest.list_blob_digests()
    assert set(job.manifest.list_blob_digests()) | {job.manifest_digest} == job.blobs.keys() | job.files.keys()
    assert sum(map(len, job.blobs.values())) < 5 * len(job.blobs[digest])  # The samples have 1,000 files.


@pytest.mark.parametrize("time_count", [1, 5, 60, 10**9])
def test_expanded_spec_equals_one_that_lists_every_file(tmp_path, monkeypatch, time_count):
    generator = random.Random(time_count)
    for name, file_count in {"a": 150, "b": 150, "c": 20, "small": 4}.items():
        for path in write_directory(tmp_path / name, file_count):
            os.utime(path, (0, generator.randrange(time_count)))
    sources = {"a": "a", "a.txt": "b/2.txt", "x/b": {"path": "b", "in_place": True}, "c": "c", "a0": "small", "z": "a"}
    declarations = [dict(generator.sample([*sources.items()], generator.randint(2, 6))) for _ in range(30)]
    job = compile_commands(tmp_path, {"a": "a"}, *declarations)
    assert decode_tasks(job)["t0"].spec.directories
    monkeypatch.setattr(external_files, "MAX_INLINE_ENTRY_COUNT", 1000)
    listed_job = compile_commands(tmp_path, {"a": "a"}, *declarations)
    for actual, expected in zip(expand_specs(job), expand_specs(listed_job), strict=True):
        assert (actual.files, actual.mtimes_ns) == (expected.files, expected.mtimes_ns)
        assert actual.list_declared_files() == expected.list_declared_files()


def test_order_digest_changes_exactly_if_the_order_of_the_times_does(tmp_path):
    paths = [write_directory(tmp_path / name, count)[0] for name, count in (("a", 20), ("b", 20), ("small", 2))]
    paths += [tmp_path / "a/sub", tmp_path / "small"]
    generator, pairs = random.Random(1), set()
    for _ in range(150):
        for path in paths:
            os.utime(path, (0, generator.choice([5, 5.25, 5.5])))
        (spec,) = expand_specs(compile_commands(tmp_path, {name: name for name in ("a", "b", "small")}))
        mtimes = sorted(spec.mtimes_ns.values())
        pairs.add((spec.mtime_order, tuple(map(mtimes.index, spec.mtimes_ns.values()))))
    assert len(pairs) == len(dict(pairs)) == len(set(dict(pairs).values())) > 50


def test_ranks_of_an_earlier_release_become_times_in_the_same_order():
    files = [ExternalFile(name, bytes(32), 0) for name in "ab"]
    blob = msgpack.encode(("directory-manifest", 1, {"files": files, "mtime_ranks": [2, 1]}))
    mtimes = resolve_mtimes(CommandSpec("t", 0, 0, "true", [], files, None, [5, 1]))
    mtimes |= resolve_directory(ExternalDirectory("d", b"", 0), blob).mtimes_ns
    assert sorted(mtimes, key=mtimes.get) == ["b", "d/b", "a", "d/a"]


def test_content_digest_covers_content_but_neither_times_nor_paths(tmp_path):
    write_directory(tmp_path / "a", 40)
    paths = write_directory(tmp_path / "b", 40)
    os.utime(paths[3])
    digest = compile_commands(tmp_path, {"d": "a"}).manifest.content_digest
    assert compile_commands(tmp_path, {"d": "b"}).manifest.content_digest == digest
    assert not compile_commands(tmp_path, {"d": {"path": "a", "in_place": True}}).has_content(digest)
    paths[3].write_text("changed")
    assert not compile_commands(tmp_path, {"d": "b"}).has_content(digest)


def test_job_with_a_directory_matches_its_content_digest_from_the_first_release(tmp_path):
    (tmp_path / "d").mkdir()
    for index in range(40):
        (tmp_path / "d" / str(index)).write_text(str(index))
    tasks = [
        create_task("a", command="true", files={"d": "d", "e": "d/1"}, timeout_s=5),
        create_task("s"),
        create_task("b", "s", command="true", files={"d": "d"}, audit_delay_ms=3),
        create_task("cc", command="false", files={"d": "d"}, outputs=["x"]),
    ]
    digest = bytes.fromhex("f3cf3296986feb3e3c71e886fc2df99780260dd300cb771591216535e2080edc")
    assert compile_tasks(tasks, base_directory=tmp_path).has_content(digest)


def test_declared_files_have_submitted_paths_and_documented_digests(tmp_path):
    write_directory(tmp_path / "d", 2)[0].chmod(0o755)
    spec = decode_tasks(compile_commands(tmp_path, {"x": "./d/", "f": "d/link/1.txt"}))["t0"].spec
    first, second = sha256(b"0\n"), sha256(b"1\n")
    listing = f"0.txt\0{first.hexdigest()}*\0empty/\0\0link/\0sub\0sub/1.txt\0{second.hexdigest()}\0"
    assert spec.list_declared_files() == [
        ("f", "d/link/1.txt", second.digest()),
        ("x", "./d/", sha256(listing.encode()).digest()),
    ]


def test_tasks_with_equal_files_keep_their_other_fields(tmp_path):
    write_directory(tmp_path / "d", 20)
    variants = [{}, {"timeout_s": 1}, {"environment": {"A": "1"}}, {"mounts": ["/opt"]}, {"audit_delay_ms": 2}] * 2
    tasks = [
        create_task("t" * size, command=f"echo {size}", files={"d": "d"}, **fields)
        for size, fields in enumerate(variants, 28)
    ]
    decoded = decode_tasks(compile_tasks(tasks, base_directory=tmp_path))
    defaults = {"command": "", "timeout_s": None, "environment": {}, "mounts": [], "audit_delay_ms": 0}
    for task in tasks:
        spec = decoded[task["id"]].spec
        assert [getattr(spec, name) for name in defaults] == [task.get(*item) for item in defaults.items()]
        assert [directory.name for directory in spec.directories] == ["d"]


def test_name_that_makes_an_entry_too_long_is_refused(tmp_path):
    write_directory(tmp_path / "d", 20)
    with pytest.raises(InvalidInputError, match="has 1,030 bytes; the limit is 1,024"):
        compile_commands(tmp_path, {"d": "d"}, {"/".join(["x" * 203] * 5): "d"})
