"""verify_ledger on a ledger whose digests are computed here from the formulas in docs/results.md."""

import gzip
import json
from hashlib import sha256

import pytest

from forerun import InvalidInputError, verify_ledger


def create_record(task_id, content, inputs=(), **fields):
    record = {
        "id": task_id,
        "attempt": 1,
        "digest": sha256(content).hexdigest(),
        "worker": "worker-0",
        "auditor": "worker-1",
        "committed_at": 1.5,
        "inputs": [record["id"] for record in inputs],
        "input_digest": sha256(bytes.fromhex("".join(record["digest"] for record in inputs))).hexdigest(),
        "job_id": "job",
        "task_count": 4,
        "format_version": 2,
        "worker_domain": "host-0",
        "auditor_domain": "host-1",
        **fields,
    }
    if fields.keys() & {"files", "omitted_inputs"}:
        record["record_digest"] = sha256(json.dumps(record, separators=(",", ":")).encode()).hexdigest()
    return record


@pytest.fixture
def records():
    source = create_record("source", b"reads", published=True)
    reference = create_record("reference", b"genome")
    listing = b"d/calls\0\0" + sha256(b"variants").digest()
    files = {"d/calls": sha256(b"variants").hexdigest()}
    call = create_record("s/call", listing, [source, reference], published=True, files=files)
    return [source, reference, call, create_record("unpublished", b"statistics", [call])]


@pytest.fixture
def verify(tmp_path):
    for path, content in {"source/output": "reads", "s/call/d/calls": "variants"}.items():
        (tmp_path / path).parent.mkdir(parents=True)
        (tmp_path / path).write_text(content)

    def list_difference_kinds(records, suffix=b"", **options):
        (tmp_path / "ledger").write_bytes("".join(f"{json.dumps(record)}\n" for record in records).encode() + suffix)
        return set(verify_ledger(tmp_path / "ledger", tmp_path, **options).difference_counts)

    return list_difference_kinds


@pytest.mark.parametrize(("name", "encode"), [("ledger", bytes), ("plain.gz", bytes), ("ledger.gz", gzip.compress)])
def test_ledger_may_be_compressed_or_saved_by_a_windows_editor(records, tmp_path, name, encode):
    text = "".join(f"{json.dumps(record)}\r\n" for record in records) + "\r\n"
    (tmp_path / name).write_bytes(encode(text.encode("utf-8-sig")))
    assert verify_ledger(tmp_path / name).passed


def test_intact_ledger_passes_in_any_order(records, verify):
    assert verify(records) == verify(records[::-1]) == set()


@pytest.mark.parametrize(
    ("index", "changes", "expected"),
    [
        (1, {"auditor": "worker-0"}, {"audited on the same worker"}),
        (1, {"auditor_domain": "host-0"}, {"audited in the same failure domain"}),
        (1, {"auditor_domain": "host-0", "format_version": 1}, {"audited in the same failure domain"}),
        (1, {"auditor_domain": None}, {"missing failure domain"}),
        (1, {"worker_domain": None, "auditor_domain": None, "format_version": 1}, set()),
        (1, {"digest": "00" * 32}, {"wrong input digest"}),
        (2, {"inputs": ["reference", "source"]}, {"wrong input digest"}),
        (2, {"files": {"d/calls": "00" * 32}}, {"wrong digest", "altered file"}),
        (2, {"executables": ["d/calls"]}, {"wrong digest", "altered file"}),
        (2, {"directories": ["empty"]}, {"wrong digest", "missing directory"}),
        (0, {"published": False}, {"extra file"}),
        (3, {"job_id": "other"}, {"different job"}),
        (3, {"digest": "not hexadecimal"}, {"malformed line", "missing lines"}),
        (3, {"id": "../outside", "published": True}, {"missing file"}),
    ],
)
def test_altered_record_is_found(records, verify, index, changes, expected):
    records[index] |= changes
    assert verify(records) == expected | ({"altered record"} if "record_digest" in records[index] else set())


def test_missing_and_repeated_lines_are_found(records, verify):
    assert verify(records[:-1]) == {"missing lines"}
    assert verify(records[:-1], partial=True) == set()
    assert verify([records[0], *records[2:]], partial=True) == {"missing input"}
    assert verify([]) == {"missing lines", "extra file"}
    assert verify([*records, records[1]]) == {"committed twice"}
    assert verify([*records, create_record("other", b"")]) == {"extra lines"}


@pytest.mark.parametrize("suffix", [b'{"id":"torn', b'{"id":"\xff"}\n', b"[]\n"])
def test_malformed_line_is_found(records, verify, suffix):
    assert verify(records, suffix) == {"malformed line"}


def test_missing_extra_and_altered_files_are_found(records, verify, tmp_path):
    (tmp_path / "source/output").write_text("readz")
    assert verify(records) == {"altered file"}
    (tmp_path / "source/output").rename(tmp_path / "source/.output")
    assert verify(records) == {"missing file", "extra file"}


def test_unknown_version_and_missing_ledger_are_invalid_input(records, verify, tmp_path):
    for record in (records[0] | {"format_version": 3}, {"format_version": 3}):
        with pytest.raises(InvalidInputError, match="format_version 3"):
            verify([record])
    with pytest.raises(InvalidInputError, match="missing"):
        verify_ledger(tmp_path / "missing")


def test_one_path_cannot_satisfy_two_tasks(records, verify):
    digest = sha256(b"other variants")
    listing = b"calls\0\0" + digest.digest()
    records[3] = create_record("s/call/d", listing, published=True, files={"calls": digest.hexdigest()})
    assert verify(records) == {"published twice"}


def test_omitted_input_enters_the_input_digest_and_must_have_no_line(records, verify):
    failed = {"id": "failed", "digest": "00" * 32}
    records[3] = create_record("join", b"", [records[2], failed], omitted_inputs=["failed"])
    assert verify(records) == set()
    assert verify([*records, create_record("failed", b"")]) == {"wrong omission", "extra lines"}
    records[3] = create_record("join", b"", [records[2], failed])
    assert verify(records) == {"missing input"}
    records[3] = create_record("join", b"", [records[2], create_record("failed", b"")], omitted_inputs=["failed"])
    assert verify(records) == {"wrong input digest"}


@pytest.mark.parametrize("field", ['"variant": "BRCA1"', '"worker": "other"', '"tools": {"variant": 1}'])
def test_unknown_or_repeated_field_is_found(records, verify, field):
    line = "{" + field + ", " + json.dumps(records[-1])[1:]
    assert "malformed line" in verify(records[:-1], line.encode())
