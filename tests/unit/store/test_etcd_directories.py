"""Where a store puts the directory of its etcd member."""

import os

import pytest

from forerun.store.etcd import directories


@pytest.mark.parametrize(
    ("inode_count", "free_count", "expected"), [(999, 3, "memory"), (999, 900, "disk"), (0, 0, "disk")]
)
def test_member_moves_to_memory_without_free_inodes(tmp_path, monkeypatch, inode_count, free_count, expected):
    def get_status(path):
        counts = (inode_count, free_count, free_count) if path == tmp_path / "disk" else (0, 0, 0)
        return os.statvfs_result((4096, 4096, 1 << 20, 1 << 20, 1 << 20, *counts, 0, 255))

    for name in ("disk", "memory"):
        (tmp_path / name).mkdir()
    monkeypatch.setattr(os, "statvfs", get_status)
    monkeypatch.setattr(directories, "_MEMORY_ROOT", tmp_path / "memory")
    member = directories.MemberDirectories(tmp_path / "disk")
    assert member.allocate_directory().is_relative_to(tmp_path / expected)
    inode_count = 0
    assert member.allocate_directory().is_relative_to(tmp_path / "disk")
