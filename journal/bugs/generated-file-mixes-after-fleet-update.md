# A generated file that changed on all hosts at once mixed versions

**Found by** a model-run check of the pins.

**How it showed.** A file in `/var/lib/texmf` changed on six hosts, four of which lacked another step's mount. The job committed two paper sizes. So it did on equal hosts if the file was created instead.

**Cause.** To let an operator install or repair TeX during a job, [a worker's answer](pins-generated-files-mix-versions.md) pinned nothing if the worker differed in any tool, and never an absence. Such workers later pinned the new version.

**Fix.** Only a difference in a host's tool of the executions that used generated files postpones a worker's pins. After the repair the worker is asked again. Absences are pinned. Pinning every answer was rejected on paper: a repair that `status` asks for would exclude the worker for good.

**Cost.** A worker that answers in the middle of an installation, with the programs but without the formats, or whose read hangs, is pinned to an absence. It then runs only the other steps. A repaired worker counts as a new host, which only audits compare.

**Tests.** `test_generated_file_is_pinned_*` in `tests/unit/partition/test_tool_table.py`.
