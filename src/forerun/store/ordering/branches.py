"""Finds the branches of a forked history, and the one that a majority of stores is on. Performs no I/O."""

from collections.abc import Collection

from forerun.store.ordering.position import Head, rank_heads


def list_tips(heads: Collection[Head]) -> list[Head]:
    """Return the newest head of each branch. Without a fork there is one, which contains all others."""
    ranking = rank_heads(heads)
    tips: list[Head] = []
    for head in ranking:
        is_ancestor = any(other.contains_changes(head) and not head.contains_changes(other) for other in ranking)
        if not is_ancestor and not any(tip.contains_changes(head) for tip in tips):
            tips.append(head)
    return tips


def find_branch(head: Head, tips: Collection[Head]) -> Head | None:
    """Return the only one of tips that head is an ancestor of, or None."""
    descendants = [tip for tip in tips if tip.contains_changes(head)]
    if len(descendants) > 1 and any(tip.has_generation(head.generation_id) for tip in descendants):
        # head has the records of a common ancestor, but may have flushed the start of one branch's generation. An
        # ancestry omits generations without changes, so any branch with a later generation may descend from it too.
        descendants = [
            tip
            for tip in descendants
            if tip.has_generation(head.generation_id) or tip.position.generation > head.position.generation
        ]
    return descendants[0] if len(descendants) == 1 else None
