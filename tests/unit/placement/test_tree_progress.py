from forerun.messages.trees import TreeProgress
from forerun.placement.tree_progress import ProgressTable
from forerun.trees.versions import SYSTEM


def test_bar_shows_the_most_advanced_of_the_awaited_workers_until_they_end():
    def describe_progress(names=(SYSTEM,)):
        return list(table.describe_progress(names, lambda worker, _: worker != "usable"))

    table = ProgressTable()
    for worker, done_bytes in ("a", 10**9), ("b", 2 * 10**9), ("usable", 3 * 10**9):
        table.record_progress(worker, TreeProgress(SYSTEM, "hashes", done_bytes, 4 * 10**9))
    assert describe_progress() == ["b hashes the system tree, once: [##########----------] 50% of 4.0 GB"]
    assert describe_progress(["/mount"]) == []
    table.record_progress("b", TreeProgress(SYSTEM, "hashes", 0, 0))
    assert "25%" in describe_progress()[0]
    table.forget_worker("a")
    assert describe_progress() == []
