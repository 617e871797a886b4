"""Heads know which copies their history contains, and a record file is replaced only by such a history."""

import itertools
import os

import pytest

from forerun.store.ordering.files import RecordFile
from forerun.store.ordering.position import MAX_ANCESTRY_LENGTH, Head
from forerun.store.ordering.startup import MemberReport, Wait, decide_start, select_copy
from forerun.store.ordering.table import RecordCopy, Snapshot
from forerun.store.set_aside import list_set_aside_copies
from tests.unit.store.test_record_file import put_record


def extend_history(head, steps):
    """steps is the whole history: g starts a generation, e is a command without effect, and w changes the records."""
    if steps.endswith("g"):
        return head.start_generation(head.position.generation + 1, int.from_bytes(os.urandom(7)))
    return head.advance(b"", b"", os.urandom(16) if steps.endswith("w") else head.records_hash)


def test_head_contains_exactly_the_copies_whose_changes_are_in_its_history():
    """Any copy can be rolled back to and started twice, so generations and revisions repeat across branches."""
    heads = {"": Head(1).start_generation(1, 1)}
    frontier = [""]
    for depth in range(5):
        commands = "e" if depth == 2 else "w"
        successors = {steps + step: steps for steps in frontier for step in (commands, "0g", "1g")}
        heads |= {steps: extend_history(heads[parent], steps) for steps, parent in successors.items()}
        frontier = list(successors)
    for (steps, head), (other_steps, other) in itertools.product(heads.items(), repeat=2):
        assert head.contains_changes(other) == steps.startswith(other_steps.rstrip("01ge")), (steps, other_steps)


def test_ancestry_is_bounded_and_only_generations_with_changes_count():
    first = head = extend_history(Head(1).start_generation(1, 1), "w")
    for step in "ge" * 2 * MAX_ANCESTRY_LENGTH + "gw" * (MAX_ANCESTRY_LENGTH - 1):
        head = extend_history(head, step)
    assert head.contains_changes(first)
    head = extend_history(extend_history(head, "g"), "w")
    assert len(head.ancestry) == MAX_ANCESTRY_LENGTH and not head.contains_changes(first)


def test_heads_of_format_version_1_are_compared_within_their_generation():
    def build_heads(first_revision):
        heads = itertools.accumulate("ww", extend_history, initial=Head(1).start_generation(2, 1, first_revision))
        return [head.replace_ancestry(0, ()) for head in heads][1:]

    (older, newer), (forked, _) = build_heads(2000), build_heads(1000)
    upgraded = extend_history(extend_history(newer, "g"), "w")
    for head in (newer, upgraded):
        assert head.contains_changes(older) and not older.contains_changes(head) and not head.contains_changes(forked)


def test_current_majority_outranks_a_fork_of_unacknowledged_writes():
    root = Head(1).start_generation(1, 1)
    tail, newest = extend_history(root, "w"), extend_history(extend_history(root, "g"), "w")
    for is_current in (False, True):
        reports = {
            name: MemberReport("stopped", head, is_current=is_current) for name, head in [("a", tail), ("b", newest)]
        }
        selected = select_copy(reports | {"c": MemberReport("stopped", root)})
        assert selected == newest if is_current else isinstance(selected, Wait)


def test_current_stores_that_executed_a_command_differently_wait_for_the_third():
    root = Head(1).start_generation(1, 1)
    reports = {name: MemberReport("stopped", root.advance(b"", b"", name.encode()), is_current=True) for name in "ab"}
    assert "waiting for c" in decide_start("a", reports | {"c": None}).reason


@pytest.fixture
def branches(tmp_path):
    """A RecordFile that has flushed a record, its RecordCopy, and the record file of another branch."""
    root, files = Head(1).start_generation(1, 1), []
    for generation_id in (2, 3):
        (directory := tmp_path / str(generation_id)).mkdir()
        copy = RecordCopy(Snapshot(root.start_generation(2, generation_id)))
        put_record(copy, "key", generation_id)
        files.append(RecordFile(directory))
        files[-1].write_snapshot(copy.take_applied_snapshot())
    return files[1], copy, files[0]


@pytest.mark.parametrize("is_in_place", [False, True])
def test_file_of_another_branch_that_appears_under_its_writer_is_set_aside_with_the_blobs(branches, is_in_place):
    file, copy, other_file = branches
    data_dir, content = file.path.parent, other_file.path.read_bytes()
    (blob_path := data_dir / "blobs" / "groups" / ("0" * 32) / ("1" * 64)).parent.mkdir(parents=True)
    blob_path.write_bytes(b"blob")
    file.write_snapshot(copy.take_applied_snapshot())
    assert file.is_current(file.load_copy().head) and list_set_aside_copies(data_dir) == []

    file.path.write_bytes(content) if is_in_place else other_file.path.replace(file.path)
    assert not file.is_current(file.load_copy().head)
    with pytest.raises(OSError, match="was replaced"):
        file.append_changes(*put_record(copy, "key", 4), {})
    file.write_snapshot(copy.take_applied_snapshot())
    blob_path.unlink()

    (directory,) = list_set_aside_copies(data_dir)
    assert (directory / "records").read_bytes() == content
    assert (directory / blob_path.relative_to(data_dir)).read_bytes() == b"blob"


def test_rolled_back_file_is_not_current_and_a_damaged_one_is_kept(branches):
    file, copy, _ = branches
    content = file.path.read_bytes()
    file.append_changes(*put_record(copy, "key", 4), {})
    file.path.write_bytes(content)
    assert not file.is_current(file.load_copy().head)

    file.path.write_bytes(content[:100])
    RecordFile(file.path.parent).write_snapshot(copy.take_applied_snapshot())
    assert file.path.with_suffix(".damaged").read_bytes() == content[:100]
    assert list_set_aside_copies(file.path.parent) == []
