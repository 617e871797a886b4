"""`forerun wdl`, with a local cluster and with a registry on loopback."""

import json
import subprocess
import sys
from functools import cache, partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from unittest.mock import Mock

import pytest
from WDL import Error

from forerun import ForerunError
from forerun.images import cache as image_cache
from forerun.images.registry import pin_reference
from forerun.wdl import run_wdl
from forerun.wdl.document import Invocation
from forerun.wdl.images import ImageTable
from tests.wdl.test_workflows import read_ledger, write_wdl

IMAGE_TASK = """
task show {
  input { String image }
  command <<< cat /release || echo host >>>
  runtime { container: image }
  output { File release = stdout() }
}"""


def run_command(*arguments):
    return subprocess.run([sys.executable, "-m", "forerun", "wdl", *arguments], capture_output=True, text=True)


def test_local_cluster_runs_a_lone_task_without_its_image(tmp_path):
    path, output_file = write_wdl(tmp_path, IMAGE_TASK), tmp_path / "outputs.json"
    (inputs := tmp_path / "inputs.json").write_text('{"show.image": "ignored"}', encoding="utf-8-sig")

    process = run_command(path, "-i", inputs, "-o", output_file, "-d", tmp_path / "runs", "--no-images")

    assert process.returncode == 0, process.stderr
    result = json.loads(output_file.read_text())
    assert Path(result["outputs"]["show.release"]).read_text() == "host\n"
    assert list((tmp_path / "runs").iterdir()) == [Path(result["dir"])]
    assert not Path(result["dir"], "cluster").exists()


@pytest.mark.parametrize(
    "calls",
    [
        "call show { input: image, text = count.text }",
        "scatter (text in read_lines(count.file)) { if (text != '') { call show { input: image, text } } }",
    ],
    ids=["call", "scatter"],
)
def test_image_of_an_appended_call_is_resolved_at_the_start(client, tmp_path, push_image, calls):
    text = f"""
        task count {{ command <<< echo 1 >>> output {{ File file = stdout() String text = read_string(file) }} }}
        task show {{
          input {{ String image String text }}
          command <<< cat /release # ~{{text}} >>>
          runtime {{ container: image }}
          output {{ String release = read_string(stdout()) }}
        }}
        workflow main {{ input {{ String image }} call count {calls} }}"""
    inputs, push_once = {"image": push_image(b"old")}, cache(push_image)

    result = run_wdl(
        write_wdl(tmp_path, text), inputs, tmp_path, client=client, on_progress=lambda report: push_once(b"new")
    )

    assert result.outputs["main.show.release"] in ("old", ["old"])


def test_repetition_of_a_failed_run_uses_the_repaired_image(client, tmp_path, push_image):
    path = write_wdl(tmp_path, IMAGE_TASK.replace("cat /release || echo host", "[ $(cat /release) = repaired ]"))
    inputs = {"image": push_image(b"broken")}
    with pytest.raises(ForerunError, match="exit status: 1"):
        run_wdl(path, inputs, tmp_path / "runs", client=client)
    push_image(b"repaired")

    assert [run_wdl(path, inputs, tmp_path / "runs", client=client).directory] == list(tmp_path.glob("runs/*-show"))


def test_repetition_resolves_the_image_of_a_refused_append(client, tmp_path, push_image):
    text = """task name { input { String s } command <<< echo ~{s} >>> output { String image = read_string(stdout()) } }
        workflow main { input { String image }
          call name { input: s = image } call show { input: image = name.image } }"""
    path, inputs = write_wdl(tmp_path, IMAGE_TASK + text), {"image": push_image(b"broken", has_bash=False)}
    with pytest.raises(ForerunError, match="bash") as refusal:
        run_wdl(path, inputs, tmp_path / "runs", client=client)
    push_image(b"repaired")

    outputs = run_wdl(path, inputs, tmp_path / "runs", client=client).outputs

    assert Path(outputs["main.show.release"]).read_text() == "repaired"
    assert refusal.type is ForerunError  # InvalidInputError would say that nothing ran.


def test_image_without_cksum_accepts_only_unchanged_inputs(client, tmp_path, push_image):
    text = """task t { input { File f Directory d String image String edit }
        command <<< file=~{f} directory=~{d}; ~{edit} >>> runtime { container: image }
        output { File same = f Float size = size(d) } }"""
    (path := tmp_path / "main.wdl").write_text(f"version 1.2\n{text}")
    (directory := tmp_path / "directory").mkdir()
    for file in tmp_path / "file", directory / "a":
        file.write_bytes(b"a\0\xff\0b")
    inputs = {"f": str(tmp_path / "file"), "d": str(directory), "image": push_image(b"")}

    def run_edit(edit):
        return run_wdl(path, inputs | {"edit": edit}, tmp_path / "runs", client=client)

    assert run_edit(r"printf 'a\0\377\0b' >$file").outputs == {"t.same": inputs["f"], "t.size": 5}
    for edit in r"printf '\0' >>$file", r"printf 'a\0\377' >$file", r"printf 'a\0\376\0b' >$directory/a":
        with pytest.raises(ForerunError, match="changed the input /forerun"):
            run_edit(edit)


def test_image_without_cp_keeps_a_linked_match_or_fails(client, tmp_path, push_image):
    text = """task t { input { String image String target } runtime { container: image }
        command <<< mkdir a.d; echo ok >a.d/v; echo ok >v; ln -s ~{target} a.vcf >>>
        output { Array[File] files = glob("a.*") } }"""
    path, inputs = write_wdl(tmp_path, text), {"image": push_image(b"", programs=["ln", "rm"])}

    outputs = run_wdl(path, inputs | {"target": "v"}, tmp_path / "runs", client=client).outputs

    assert [Path(each).read_text() for each in outputs["t.files"]] == ["ok\n"]
    with pytest.raises(ForerunError, match=r"a\.vcf links into"):
        run_wdl(path, inputs | {"target": "a.d/v"}, tmp_path / "runs", client=client)


def test_truncated_archive_is_pulled_again(tmp_path, push_image):
    reference = push_image(b"1")
    archive = ImageTable(tmp_path / "images.json", keeps_pins=True).fetch_image(reference)
    content = archive.read_bytes()
    for size in 0, len(content) // 2:
        archive.write_bytes(content[:size])

        assert ImageTable(tmp_path / "images.json", keeps_pins=True).fetch_image(reference).read_bytes() == content


def test_damaged_archive_is_pulled_again(tmp_path, push_image):
    reference = push_image(b"1")
    archive = ImageTable(tmp_path / "images.json", keeps_pins=True).fetch_image(reference)
    damaged = bytearray(content := archive.read_bytes())
    damaged[len(content) // 2] ^= 1
    archive.write_bytes(damaged)

    assert ImageTable(tmp_path / "images.json", keeps_pins=True).fetch_image(reference).read_bytes() == content


def test_earlier_digest_does_not_replace_a_name_that_cannot_be_resolved(tmp_path, push_image):
    reference, pin_file = push_image(b"1"), tmp_path / "images.json"
    ImageTable(pin_file, keeps_pins=False).fetch_image(reference)
    pin_file.write_text(pin_file.read_text().replace(reference, f"{reference}-absent"))

    with pytest.raises(Error.RuntimeError, match="cannot pull"):
        ImageTable(pin_file, keeps_pins=False).fetch_image(f"{reference}-absent")


def test_repeated_input_key_is_refused_unless_it_is_a_comment(tmp_path):
    path = write_wdl(tmp_path, "workflow w { input { Map[String, Int] m } }")

    accepted, refused = (
        run_command(path, "-d", tmp_path, "-i", f'{{"#": "a", "#": "b", "w.m": {{"s1": 1, "{key}": 2}}}}')
        for key in ("s2", "s1")
    )

    assert (accepted.returncode, refused.returncode) == (0, 2) and "'s1' is repeated" in refused.stderr


def test_import_by_url(tmp_path):
    write_wdl(tmp_path, IMAGE_TASK).rename(tmp_path / "library.wdl")
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        path = write_wdl(tmp_path, f'import "http://127.0.0.1:{server.server_port}/library.wdl" workflow main {{}}')
        try:
            assert Invocation(path, {}).task_names == {"show"}
        finally:
            server.shutdown()


def test_each_run_pins_the_image_that_its_tag_names(shared_cluster, tmp_path, push_image):
    arguments = [write_wdl(tmp_path, IMAGE_TASK), "-d", tmp_path, "--cluster", shared_cluster.directory, "-i"]
    image_digests = set()
    for release in b"old", b"new":
        reference = push_image(release)

        process = run_command(*arguments, json.dumps({"image": reference}))

        assert process.returncode == 0, process.stderr
        result = json.loads(process.stdout)
        assert Path(result["outputs"]["show.release"]).read_bytes() == release
        image_digests.add(read_ledger(Path(result["dir"]))["show"]["tools"]["image"])
    assert len(image_digests) == 2
    process = run_command(*arguments, json.dumps({"image": f"{reference}-absent"}))
    assert process.returncode == 2 and "show: cannot pull the image" in process.stderr


def test_skipped_sample_needs_no_host_program_in_a_run_with_images(client, tmp_path, push_image):
    text = """workflow main { input { String image }
        scatter (s in ["alice", "bobby"]) { if (s == "alice") { call show { input: image } } } }"""

    result = run_wdl(write_wdl(tmp_path, f"{IMAGE_TASK} {text}"), {"image": push_image(b"1")}, tmp_path, client=client)

    assert [bool(line["tools"]["image"]) for line in read_ledger(result.directory).values()] == [True]


def test_ledger_names_the_image_by_its_reference_and_digest(client, tmp_path, push_image, monkeypatch):
    monkeypatch.setattr(image_cache, "_is_intact_archive", check_archive := Mock(wraps=image_cache._is_intact_archive))
    text = """workflow main { input { String image } call show { input: image }
        if (size(show.release) > 0) { call show as last { input: image } } }"""
    reference = push_image(b"1")

    result = run_wdl(write_wdl(tmp_path, IMAGE_TASK + text), {"image": reference}, tmp_path / "runs", client=client)

    assert {line["tools"]["image_tag"] for line in read_ledger(result.directory).values()} == {pin_reference(reference)}
    assert check_archive.call_count <= 2  # An append does not read the archive again.
