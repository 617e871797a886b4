"""A mount is compared with the fingerprint that release 2a12099 pinned."""

from forerun.worker.earlier_pins import find_changed_trees

# Computed by that release.
FINGERPRINT = bytes.fromhex("e43cc64431969172d0ade1714afefc0e8f11675956fcddb70bbcb74e27996832")


def write_mount(root):
    for name in [*(f"bin/tool-{index}" for index in range(70)), "a.py", "a.pyc", "b.pyc", "lib/x/y", ".git/HEAD"]:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(name)
    (root / "bin/tool-1").chmod(0o755)
    (root / "current").symlink_to("lib/x")
    (root / "empty").mkdir()


def test_only_a_change_that_the_fingerprint_covers_refuses_the_mount(tmp_path):
    write_mount(tmp_path)
    (tmp_path / "a.pyc").write_text("recompiled")
    assert find_changed_trees({str(tmp_path): FINGERPRINT}, []) == {}
    (tmp_path / "lib/x/y").write_text("lib/x/z")
    assert f"The mount {tmp_path} differs" in find_changed_trees({str(tmp_path): FINGERPRINT}, [])[str(tmp_path)]
