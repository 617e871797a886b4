"""The links that put each index beside its file."""

import json

from forerun.wdl.paths import CallOutput, parse_output_path

WORKFLOW = """
task write { input { String name } command <<< echo ~{name} > '~{name}'; echo stale > '~{name}.tbi' >>>
  output { File file = name File stale = name + ".tbi" } }
task merge { input { Array[File] calls Array[File] indexes }
  command <<< cat ~{sep(" ", squote(suffix(".tbi", calls)))} >>> output { Array[String] lines = read_lines(stdout()) } }
workflow main {
  scatter (index in range(12)) {
    call write { input: name = "K ~{index}.vcf.gz" }
    call write as tabix { input: name = "K ~{index}.vcf.gz.tbi" }
  }
  call merge { input: calls = write.file, indexes = tabix.file }
  output { Array[String] lines = merge.lines Array[File] stale = write.stale }
}"""


def test_gather_starts_no_process_for_an_index_from_another_call(run_source):
    result = run_source(WORKFLOW)

    assert result.outputs["main.lines"] == [f"K {index}.vcf.gz.tbi" for index in range(12)]
    entries = map(json.loads, (result.directory / "ledger.jsonl").read_text().splitlines())
    merge = next(entry for entry in entries if entry["id"] == "merge")
    assert "ln -s" not in merge["command"]
    target = merge["links"]["inputs/index-3/write/_work/K 3.vcf.gz.tbi"]
    assert parse_output_path(target) == CallOutput("index-3/tabix", "_work/K 3.vcf.gz.tbi")
