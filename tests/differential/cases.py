"""Loads scripts/*.toml. Each table there is one script, and its keys are the fields of Script."""

import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

# Each is one job. "overlay" shares every file, on workers without root. It and "copy" name a staging method.
MODES = ("default", "overlay", "copy")

# A case is skipped if a word of its scripts is one of these and is not installed.
OPTIONAL_PROGRAMS = {
    *("bwa", "samtools", "bcftools", "tabix", "bgzip", "fastqc", "PicardCommandLine", "java", "python3", "sqlite3"),
    *("make", "rsync", "parallel", "zip", "unzip", "bzip2", "xz", "zstd", "file", "git"),
}
# By entry of data/, the programs without which create_data.sh omits it.
DATA_PROGRAMS = {
    **dict.fromkeys(("genome", "a.bam", "a.bam.bai"), ("bwa", "samtools")),
    **dict.fromkeys(("a.vcf.gz", "a.vcf.gz.tbi"), ("bwa", "samtools", "bcftools", "tabix")),
    **dict.fromkeys(("genes.db", "wal.db"), ("sqlite3",)),
}

# How a script gets its data: as stored external files, as in-place external files, or as another task's output.
Source = Literal["stored", "in_place", "input"]


class Script(msgspec.Struct, forbid_unknown_fields=True):
    command: str
    outputs: list[str | dict] = msgspec.field(default_factory=lambda: ["out"])
    # Entries that create_data.sh creates. The command finds them under $IN, and runs once for each of sources.
    data: list[str] = []
    sources: tuple[Source, ...] = ("stored", "in_place", "input")
    # The command of an upstream task. Its output `out` is at $UP.
    producer: str | None = None
    # A command that runs among the final files, exported or plain. It must succeed and print the same in both.
    inspection: str | None = None
    # Plain bash fails, and so must forerun, with a message that matches this pattern.
    error: str | None = None
    # Plain bash succeeds. forerun gives the same files, or fails with a message that matches this pattern.
    allowed_error: str | None = None
    # A process never exits, so plain bash has no final files and is not run. Requires error.
    leaves_daemon: bool = False
    cpus: int = 1
    memory_mb: int | None = None


@dataclass(frozen=True)
class Case:
    id: str
    script: Script
    tasks: list[dict]  # Lines of a job file, in topological order. The last one has the case's id.

    @property
    def modes(self):
        return MODES[:2] if self.id.startswith(("processes.", "signals.")) and not self.script.data else MODES

    def list_programs(self):
        """Return the optional programs that the case or its data needs."""
        script = self.script
        words = re.findall(r"(?<![\w$.-])\w+", f"{script.command} {script.producer} {script.inspection}")
        return OPTIONAL_PROGRAMS.intersection(words).union(*(DATA_PROGRAMS.get(name, ()) for name in script.data))


def load_cases():
    cases = []
    for path in sorted(Path(__file__).with_name("scripts").glob("*.toml")):
        for name, script in msgspec.convert(tomllib.loads(path.read_text("utf-8")), dict[str, Script]).items():
            if script.data:
                cases += [build_case(f"{path.stem}.{name}.{source}", script, source) for source in script.sources]
            else:
                cases.append(build_case(f"{path.stem}.{name}", script, None))
    return cases


def build_case(case_id, script, source):
    producers, files, prologue = [], {}, ""
    if source == "input":
        # An archive keeps the producer's output independent of how external directories are staged.
        producers.append(
            {
                "id": f"{'+'.join(script.data)}.data",
                "command": f"tar -xf data.tar {' '.join(script.data)}",
                "files": {"data.tar": {"path": "data.tar"}},
                "outputs": script.data,
            }
        )
        prologue += f"export IN=inputs/{producers[-1]['id']}\n"
    elif source is not None:
        files = {name: {"path": f"data/{name}", "in_place": source == "in_place"} for name in script.data}
        prologue += "export IN=.\n"
    if script.producer is not None:
        producers.append({"id": f"{case_id}.producer", "command": script.producer, "outputs": ["out"]})
        prologue += f"export UP=inputs/{producers[-1]['id']}/out\n"
    task = {
        "id": case_id,
        "command": prologue + script.command,
        "inputs": [producer["id"] for producer in producers],
        "files": files,
        "outputs": script.outputs,
        "cpus": script.cpus,
    }
    if script.memory_mb is not None:
        task["memory_mb"] = script.memory_mb
    return Case(case_id, script, [*producers, task])
