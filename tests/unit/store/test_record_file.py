"""Whatever happens to the record file, a store loads a copy that it once had, or nothing."""

import errno
from pathlib import Path
from unittest.mock import Mock

import pytest

from forerun.store.ordering import files
from forerun.store.ordering.files import RecordFile, read_promise, write_promise
from forerun.store.ordering.position import Head
from forerun.store.ordering.table import AppliedCommand, DamagedRecordsError, RecordCopy, Snapshot, Table

TABLE = Table("numbers", int)


def put_record(copy, key, value):
    transaction = copy.begin_transaction()
    transaction.put_record(TABLE, key, value)
    head = copy.applied_head.advance(b"", b"", transaction.records_hash)
    copy.add_command(AppliedCommand(head, transaction.changes, b"", None))
    return head, transaction.changes


@pytest.fixture
def written_file(tmp_path, monkeypatch):
    """A RecordFile, the snapshot after each write to it, and its content without the reserved space."""
    monkeypatch.setattr(files, "_RESERVED_BYTES", 0)
    monkeypatch.setattr(files, "_MIN_COMPACTION_BYTES", 0)
    file, copy = RecordFile(tmp_path), RecordCopy(Snapshot(Head(1).start_generation(1, 1)))
    put_record(copy, "a", 1)
    snapshots = [copy.take_applied_snapshot()]
    file.write_snapshot(snapshots[0])
    for key, value in [("b", 2), ("a", None), ("b", 3)]:
        file.append_changes(*put_record(copy, key, value), {})
        snapshots.append(copy.take_applied_snapshot())
    assert file.load_copy() == files.StoredCopy(snapshots[-1])
    file.verify_content()
    return file, snapshots, file.path.read_bytes()


def test_every_flipped_bit_and_truncation_is_found(written_file):
    file, snapshots, content = written_file
    for offset, byte in enumerate(content):
        for mask in (1, 0x80, None):
            flipped = bytes([byte ^ mask]) + content[offset + 1 :] if mask else b""
            file.path.write_bytes(content[:offset] + flipped)
            copy = file.load_copy()
            assert copy.snapshot in [None, *snapshots[:-1]]
            assert not mask or (copy.damage and copy.may_be_torn == (copy.snapshot == snapshots[-2]))
            with pytest.raises(OSError, match="differs"):
                file.verify_content()


def test_nothing_is_appended_to_a_deleted_or_truncated_file(written_file):
    file, snapshots, content = written_file
    for damage in (lambda: file.path.write_bytes(content[:-1]), file.path.unlink):
        damage()
        with pytest.raises(OSError):
            file.append_changes(snapshots[-1].head, {}, {})


def test_damaged_memory_never_replaces_the_file(written_file):
    file, snapshots, content = written_file
    value = snapshots[-1].tables["numbers"]["b"]
    for table in ({}, {"c": value}, {"b": value[:-1] + b"\4"}, snapshots[1].tables["numbers"]):
        with pytest.raises(DamagedRecordsError):
            file.write_snapshot(Snapshot(snapshots[-1].head, {"numbers": table}))
    assert file.path.read_bytes() == content


def test_readers_see_only_durable_commands():
    copy = RecordCopy(Snapshot(Head(1).start_generation(1, 1)))
    for value in (1, None, 3):
        put_record(copy, "a", value)
    for revision, expected in enumerate([{}, {"a": 1}, {}, {"a": 3}], start=1):
        copy.mark_durable(revision)
        assert copy.durable_records.read_table(TABLE) == expected
        assert copy.begin_transaction().read_table(TABLE) == {"a": 3}
        copy.take_durable_snapshot().verify_records()


def test_damaged_promise_reads_like_none(tmp_path):
    write_promise(tmp_path, 7)
    assert read_promise(tmp_path) == 7
    (tmp_path / "generation").write_bytes((tmp_path / "generation").read_bytes()[:-1] + b"\x47")
    assert read_promise(tmp_path) == 0


def test_records_of_another_cluster_are_never_replaced(written_file):
    file, _, content = written_file
    with pytest.raises(OSError, match="another cluster"):
        RecordFile(file.path.parent).write_snapshot(Snapshot(Head(2).start_generation(1, 1)))
    assert file.path.read_bytes() == content


@pytest.mark.parametrize("code", [errno.EMFILE, errno.ENFILE, errno.ENOMEM])
def test_resource_shortage_is_neither_a_damaged_copy_nor_an_absent_promise(written_file, code, monkeypatch):
    file, _, _ = written_file
    write_promise(file.path.parent, 7)
    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=OSError(code, "shortage")))

    with pytest.raises(OSError, match="shortage"):
        file.load_copy()
    with pytest.raises(OSError, match="shortage"):
        read_promise(file.path.parent)
