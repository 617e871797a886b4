"""Describes a group's ledger as a Workflow Run RO-Crate. It adds only the job's name and time to that ledger."""

from datetime import UTC, datetime
from hashlib import sha256
from importlib.metadata import version
from typing import Any
from urllib.parse import quote

from msgspec import json

from forerun.client.export.ledger import DIGEST_INPUT_PREFIX, LedgerEntry, Tools, encode_entries
from forerun.client.groups.ancestry import GroupLedger
from forerun.outputs import OutputFile
from forerun.sink.records import JobRecord

LEDGER_NAME = "ledger.jsonl"
RESULTS_DIRECTORY = "results"
SCRIPTS_DIRECTORY = "scripts"
WORKFLOW_NAME = "workflow.jsonl"
README_NAME = "README.md"
METADATA_NAME = "ro-crate-metadata.json"

SPECIFICATION = "https://w3id.org/ro/crate/1.3"
_PROFILES = {
    "https://w3id.org/ro/wfrun/process/0.6": "Process Run Crate",
    "https://w3id.org/ro/wfrun/workflow/0.6": "Workflow Run Crate",
    "https://w3id.org/workflowhub/workflow-ro-crate/1.1": "Workflow RO-Crate",
}
_RUN_NAMESPACE = "https://w3id.org/ro/terms/workflow-run#"
_RUN_TERMS = ("ContainerImage", "containerImage", "environment", "resourceUsage")
_COMPLETED = "http://schema.org/CompletedActionStatus"
_DEFINITION_FIELDS = ("command", "command_digest", "external_files", "links")
_WORKFLOW_FIELDS = ("id", "group", "inputs", *_DEFINITION_FIELDS, "skipped", "redacted")
_README = f"""# Results of one group of a forerun job

`{RESULTS_DIRECTORY}/` holds the published files, and `{LEDGER_NAME}` the commit records of their ancestry.
Check both with `forerun verify --ledger {LEDGER_NAME} --output-dir {RESULTS_DIRECTORY}`.

`{WORKFLOW_NAME}` has one JSON object for each task. `command` is a bash script that sees the files of
each of `inputs` under `inputs/<id>/`, and each of `external_files` under its name.
An input from another group appears only as its digest.
`redacted` names the fields that were changed or removed, because they could reveal another group.
""".encode()

Reference = dict[str, str]


def create_documents(job: JobRecord, content: GroupLedger) -> dict[str, bytes]:
    """Return the crate's files apart from results and ledger, by path, in the order in which to write them."""
    workflow = json.Encoder().encode_lines(
        {name: value for name in _WORKFLOW_FIELDS if (value := getattr(entry, name))} for entry in content.entries
    )
    graph = _CrateGraph(content)
    graph.add_run(job, workflow)
    context = [f"{SPECIFICATION}/context", {term: _RUN_NAMESPACE + term for term in _RUN_TERMS}]
    metadata = json.format(json.encode({"@context": context, "@graph": list(graph.entities.values())}))
    del graph.documents[LEDGER_NAME]
    return {**graph.documents, METADATA_NAME: metadata + b"\n"}


class _CrateGraph:
    """The flattened JSON-LD graph: one action for the run, and one for each task."""

    def __init__(self, content: GroupLedger) -> None:
        self.entities: dict[str, dict[str, Any]] = {METADATA_NAME: {}, "./": {}}  # By id. These two come first.
        self.documents: dict[str, bytes] = {}  # By path.
        self._content = content
        self._results: dict[str, list[Reference]] = {}  # By task id.
        self._files: list[Reference] = []  # Those in the crate.
        self._sources: dict[str, Reference] = {}  # External files, by id.

    def add_run(self, job: JobRecord, workflow_data: bytes) -> None:
        content = self._content
        actions = [self._add_task(entry) for entry in content.entries]
        released_at = _format_time(max(entry.committed_at for entry in content.entries))
        readme = self._add_document(
            README_NAME, "File", _README, name="README", encodingFormat="text/markdown", about={"@id": "./"}
        )
        workflow = self._add_document(
            WORKFLOW_NAME,
            ["File", "SoftwareSourceCode", "ComputationalWorkflow"],
            workflow_data,
            name=job.id if content.job_name is None else content.job_name,
            version=job.content_digest.hex(),
            programmingLanguage=self._add_entity(
                "#forerun", "ComputerLanguage", name="forerun", version=version("forerun"), url=readme
            ),
        )
        self._add_document(LEDGER_NAME, "File", encode_entries(content.entries), name="Ledger")
        title = f"Group {content.group} of job {job.id}"
        run = self._add_entity(
            "#run",
            "CreateAction",
            name=title,
            instrument=workflow,
            object=list(self._sources.values()),
            result=self._files,
            startTime=_format_time(job.submitted_at),
            endTime=released_at,
            actionStatus=_COMPLETED,
        )
        root = self._add_entity(
            "./",
            "Dataset",
            name=title,
            description="Verified results and their provenance. Each task was audited on a second worker.",
            datePublished=released_at,
            license="No license is granted by this crate.",
            conformsTo=[
                self._add_entity(uri, ["CreativeWork", "Profile"], name=name, version=uri.rpartition("/")[2])
                for uri, name in _PROFILES.items()
            ],
            mainEntity=workflow,
            hasPart=[*({"@id": path} for path in self.documents), *self._files],
            mentions=[run, *actions],
        )
        self._add_entity(METADATA_NAME, "CreativeWork", about=root, conformsTo={"@id": SPECIFICATION})

    def _add_task(self, entry: LedgerEntry) -> Reference:
        key = quote(entry.id)
        sources = [
            self._add_entity(
                f"#source/{file.digest}/{quote(file.path or name, safe='')}",
                "CreativeWork",
                name=file.path or name,
                sha256=file.digest,
            )
            for name, file in (entry.external_files or {}).items()
        ]
        self._sources.update((source["@id"], source) for source in sources)
        omitted = set(entry.omitted_inputs or ())
        inputs = [result for each in entry.inputs if each not in omitted for result in self._resolve_input(each)]
        files = [self._add_file(entry.id, file) for file in self._content.published_files.get(entry.id, ())]
        self._results[entry.id] = files or [
            self._add_entity(f"#output/{key}", "CreativeWork", name=f"Output of {entry.id}", sha256=entry.digest)
        ]
        tools = entry.tools or Tools()
        usage = {"duration_s": entry.duration_s, "cpu_s": entry.cpu_s, "peak_memory_mb": entry.peak_memory_mb}
        return self._add_entity(
            f"#task/{key}",
            "CreateAction",
            name=entry.id,
            description=_describe_execution(entry),
            instrument=self._add_script(entry, tools),
            object=[*sources, *inputs],
            result=self._results[entry.id],
            endTime=_format_time(entry.committed_at),
            actionStatus=_COMPLETED,
            containerImage=tools.image and self._add_image(tools.image, tools.image_tag),
            environment=[
                self._add_entity(f"#variable/{quote(name)}", "PropertyValue", name=name) for name in tools.environment
            ],
            resourceUsage=[
                self._add_entity(f"#{name}/{key}", "PropertyValue", name=name, value=value)
                for name, value in usage.items()
                if value is not None
            ],
        )

    def _resolve_input(self, input_id: str) -> list[Reference]:
        if input_id in self._results:
            return self._results[input_id]
        digest = input_id.removeprefix(DIGEST_INPUT_PREFIX)
        return [self._add_entity(f"#other/{digest}", "CreativeWork", name="Output of another group", sha256=digest)]

    def _add_script(self, entry: LedgerEntry, tools: Tools) -> Reference:
        fingerprints = {"host programs": tools.host_programs, **tools.mounts}
        kind = ["File", "SoftwareSourceCode"]
        platform = [f"{name}: fingerprint {value}" for name, value in fingerprints.items() if value]
        platform += [f"{name} in the audit: fingerprint {value}" for name, value in tools.audit_trees.items()]
        platform += [f"filter {name} {version}" for name, version in tools.filters.items()]
        platform += [program.describe_version() for program in tools.programs.values()]
        properties = {"name": entry.id, "runtimePlatform": platform}
        if entry.command is None:  # Redacted, or a synthetic task.
            return self._add_entity(f"#script/{quote(entry.id)}", kind, sha256=entry.command_digest, **properties)
        path = f"{SCRIPTS_DIRECTORY}/{len(self.documents):03}.sh"
        return self._add_document(path, kind, entry.command.encode(), encodingFormat="text/x-shellscript", **properties)

    def _add_image(self, digest: str, tag: str | None) -> Reference:
        kind = {"@id": f"{_RUN_NAMESPACE}DockerImage"}
        return self._add_entity(
            f"#image/{digest}", "ContainerImage", name=tag or "Image archive", additionalType=kind, sha256=digest
        )

    def _add_file(self, task_id: str, file: OutputFile) -> Reference:
        path = f"{task_id}/{file.path}"
        content = {} if file.is_directory else {"sha256": file.digest.hex(), "contentSize": str(file.size)}
        kind = "Dataset" if file.is_directory else "File"
        self._files.append(self._add_entity(quote(f"{RESULTS_DIRECTORY}/{path}"), kind, name=path, **content))
        return self._files[-1]

    def _add_document(self, path: str, kind: str | list[str], data: bytes, **properties: object) -> Reference:
        self.documents[path] = data
        content = {
            "encodingFormat": "application/jsonl",
            "sha256": sha256(data).hexdigest(),
            "contentSize": str(len(data)),
        }
        return self._add_entity(path, kind, **content | properties)

    def _add_entity(self, entity_id: str, kind: str | list[str], **properties: object) -> Reference:
        """Add an entity in compacted form: without empty properties, and with no list of one item."""
        self.entities[entity_id] = {"@id": entity_id, "@type": kind} | {
            name: value[0] if isinstance(value, list) and len(value) == 1 else value
            for name, value in properties.items()
            if value not in (None, [])
        }
        return {"@id": entity_id}


def _describe_execution(entry: LedgerEntry) -> str:
    if entry.skipped:
        return f"Skipped in job {entry.reused_from or entry.job_id}, so it did not run."
    text = f"Executed on {entry.worker} and audited on {entry.auditor} in job {entry.reused_from or entry.job_id}."
    return f"{text} It ran without {len(entry.omitted_inputs):,} failed inputs." if entry.omitted_inputs else text


def _format_time(timestamp: float) -> str:
    return datetime.fromtimestamp(timestamp, UTC).isoformat(timespec="seconds")
