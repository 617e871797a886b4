"""Quorum arithmetic."""


def compute_majority(count: int) -> int:
    return count // 2 + 1
